package holder

import pb "tenure/api/tenure/v1"

// appeal ranks the servers that could carry the node's calls. Ordinarily only the leader has any. While
// the fleet is spread, each node has its own order of the voters that stay. Then the nodes of a server that
// fails are shared by all the others, a newcomer takes its share from each, and an election moves nobody.
func (n *Node) appeal(server *pb.Server) uint64 {
	switch {
	case server == nil:
		return 0
	case n.spread && server.Role == pb.Voter && !server.Leaving:
		return scramble(n.lot^server.Id) | 1
	case !n.spread && server.Id == n.leader:
		return 1
	}
	return 0
}

// findHome chooses the server with the most appeal, if any has some.
func (n *Node) findHome() {
	n.home, n.spread = nil, n.count(func(s *session) bool { return s.view.GetSpread() }) > 0
	for _, server := range n.config.GetServers() {
		if n.appeal(server) > n.appeal(n.home) {
			n.home = server
		}
	}
}

func (n *Node) atHome(s *session) bool { return s.view != nil && s.view.Server == n.home.GetId() }

// scramble makes every bit of the result depend on all of x.
func scramble(x uint64) uint64 {
	for range 3 {
		x *= 0x9e3779b97f4a7c15 // 2^64 over the golden ratio.
		x ^= x >> 32
	}
	return x
}
