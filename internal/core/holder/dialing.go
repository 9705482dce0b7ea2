package holder

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// A fleet's handshakes cost a server seconds, so a Node dials in a hurry only when it has no healthy
// session. Any other dial waits for a random time, and is dropped if the need has passed by then.
const (
	// In a hurry, the next address is tried this long after the last, which goes on trying.
	stagger = 100 * time.Millisecond
	// Once an address has accepted the connection, its handshake is given this long instead.
	handshakeStagger = time.Second
	// The whole fleet's handshakes take a server 2-3 s. Giving up sooner would only waste them.
	openTimeout = 8 * time.Second

	// An address that fails is left alone for a time that doubles between these, less up to half.
	minBackOff, maxBackOff = 50 * time.Millisecond, time.Second
	// One where a stranger answers is left for longer, because each try costs it a handshake.
	strangerBackOff = 4 * time.Second

	// Outside sources are asked once the first few addresses have had their turn, and then again.
	discoverAfter, discoverEvery = 3 * stagger, time.Second

	// A standby, or a session to a new home, comes within this: 1,000 handshakes a second.
	minLeisure, maxLeisure = 500 * time.Millisecond, 4500 * time.Millisecond
	// The old servers may be switched off the moment that a reshape ends, which takes seconds.
	maxRefugeDelay = time.Second

	// Of the addresses that outside sources give, this many are kept, drawn afresh from each answer.
	maxDiscovered = 64
	// Dials on hearsay may fill only half of the sessions.
	maxHearsayDials = maxSessions / 2
)

// ErrStranger is the trouble with a server that answers, but is no member of the node's cluster.
var ErrStranger = errors.New("not a server of this cluster")

// A Dial asks for a session to be opened. Report its progress with Reached, Delivered and Broke. A
// connection that is not accepted within about a second should be reported as broken.
type Dial struct {
	Session SessionID
	Address string
}

// A place is an address at which there may be a server.
//
// It is known if the newest configuration names it or, before there is one, if Config.Servers does. The
// rest is hearsay, of which there can be any amount, and hearsay never keeps a node from a known place.
// It does not get two turns running while one is free, nor a handshake to itself, nor every session.
type place struct {
	address  string
	member   *pb.Server // Who the newest configuration says is there.
	known    bool
	server   uint64       // Who last answered there.
	learned  mono.Instant // When it was first heard of.
	failures int          // Since a server there last served.
	restAt   mono.Instant // It is left alone until then.
}

type dialing struct {
	clusterID  string
	config     *pb.Configuration // The newest heard of.
	discovered []string
	places     []*place

	lastSession SessionID
	lastHearsay bool // The last dial was on hearsay.
	need        need
	dialAt      mono.Instant
	discoverAt  mono.Instant
	discovering bool
}

// A need is a reason to open a session.
type need int

const (
	needNothing need = iota
	needAny          // No session is healthy.
	needRefuge       // Every session is to a server that is leaving.
	needHome
	needStandby
)

func (n *Node) startDialing(now mono.Instant) {
	n.clusterID = n.cfg.ClusterID
	if known := n.cfg.Known; known != nil && (n.clusterID == "" || n.clusterID == known.ClusterId) {
		n.clusterID, n.config = known.ClusterId, known
	}
	n.listPlaces(now)
}

// Configuration is the newest that the Node has heard of, or nil.
func (n *Node) Configuration() *pb.Configuration { return n.config }

// listPlaces merges the addresses from all sources, and keeps what is known about each.
func (n *Node) listPlaces(now mono.Instant) {
	old := n.places
	n.places = nil
	add := func(address string, member *pb.Server) {
		same := func(p *place) bool { return p.address == address }
		if slices.ContainsFunc(n.places, same) {
			return
		}
		p := &place{address: address, learned: now}
		if i := slices.IndexFunc(old, same); i >= 0 {
			p = old[i]
		}
		if member != nil && member.Id != p.member.GetId() {
			p.failures, p.restAt = 0, 0
		}
		p.member = member
		p.known = member != nil || n.config == nil && slices.Contains(n.cfg.Servers, address)
		n.places = append(n.places, p)
	}
	for _, server := range n.config.GetServers() {
		add(server.Address, server)
	}
	for _, address := range slices.Concat(n.discovered, n.cfg.Servers) {
		add(address, nil)
	}
}

// Discovered answers Effects.Discover. The addresses are only places to look: what is found there
// is judged by its cluster id and configuration number. With none, the earlier ones are kept.
func (n *Node) Discovered(now mono.Instant, addresses []string) {
	n.discovering, n.discoverAt = false, now.Add(n.between(discoverEvery/2, discoverEvery))
	if len(addresses) > maxDiscovered {
		addresses = slices.Clone(addresses)
		n.rng.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
		addresses = addresses[:maxDiscovered]
	}
	if len(addresses) > 0 {
		n.discovered = addresses
		n.listPlaces(now)
	}
}

// viewed takes a server's view of the cluster, and reports whether its session is worth keeping.
func (n *Node) viewed(now mono.Instant, s *session, view *pb.View) bool {
	config, first := view.Configuration, s.view == nil
	var stranger string
	switch {
	case config == nil:
		stranger = "it is a spare"
	case n.clusterID != "" && config.ClusterId != n.clusterID:
		stranger = fmt.Sprintf("it belongs to cluster %s, and this node to %s", config.ClusterId, n.clusterID)
	case n.config == nil || config.Number > n.config.Number:
		n.adopt(now, config)
	}
	// An established session may still owe answers. It is pruned once it has given them.
	if stranger == "" && first && n.config.Server(view.Server) == nil {
		stranger = fmt.Sprintf("it has configuration %d, and is not in configuration %d", config.Number, n.config.Number)
	}
	if stranger != "" {
		n.fail(now, s, fmt.Errorf("%w: %s", ErrStranger, stranger))
		return false
	}

	s.place.server = view.Server
	if first && n.count(func(o *session) bool { return o.view.GetServer() == view.Server }) > 0 {
		n.hangUp(s) // A second address of the same server.
		return false
	}
	if first || view.Serving != s.serving() {
		s.doubted, s.probeAt = false, n.nextProbe(now)
	}
	for _, other := range n.open {
		if id := other.view.GetServer(); slices.Contains(view.Silent, id) && !slices.Contains(s.view.GetSilent(), id) {
			other.probeAt = now // Or a standby could be dead for seconds, and found out only when it is needed.
		}
	}
	s.view, s.member = view, n.config.Server(view.Server)
	if view.Leader != 0 && view.Term >= n.term {
		n.leader, n.term = view.Leader, view.Term
	}
	n.findHome()
	if !view.Serving {
		n.hedge(s)
		if n.need == needAny {
			n.dialAt = now
		}
	}
	return true
}

func (n *Node) adopt(now mono.Instant, config *pb.Configuration) {
	n.clusterID, n.config, n.out.Save = config.ClusterId, config, config
	n.listPlaces(now)
	for _, s := range n.open {
		s.member = config.Server(s.view.GetServer())
	}
}

func (n *Node) backOff(now mono.Instant, p *place, why error) {
	rest := min(minBackOff<<min(p.failures, 8), maxBackOff)
	if errors.Is(why, ErrStranger) {
		rest = strangerBackOff
	}
	p.failures++
	p.restAt = now.Add(n.between(rest/2, rest))
	if n.need == needAny {
		n.dialAt = now
	}
	n.trouble("server %s: %w", p.address, why)
}

// Reached reports that the address of a Dial has accepted the connection.
func (n *Node) Reached(now mono.Instant, id SessionID) {
	if s := n.session(id); s != nil {
		s.aloneUntil = now.Add(n.between(handshakeStagger*2/3, handshakeStagger))
	}
}

// stays reports whether the session's server will outlast the change in flight.
func (s *session) stays() bool {
	return s.member != nil && !s.member.Leaving && (s.healthy() || s.member.Joining && !s.serving())
}

func (n *Node) needs() need {
	switch healthy := n.count((*session).healthy); {
	case healthy == 0:
		return needAny
	case n.count((*session).stays) == 0:
		return needRefuge
	case n.home != nil && !n.home.Leaving && n.count(n.atHome) == 0:
		return needHome
	case healthy == 1:
		return needStandby
	}
	return needNothing
}

func (n *Node) tendDials(now mono.Instant) {
	if need := n.needs(); need != n.need {
		n.need, n.dialAt = need, now
		if need != needAny {
			n.dialAt = now.Add(n.dialGap())
		} else if len(n.places) > 0 {
			n.discoverAt = max(n.discoverAt, now.Add(discoverAfter))
		}
	}
	if n.need == needAny && !n.discovering && n.due(now, n.discoverAt) {
		n.discovering, n.out.Discover = true, true
	}
	if n.need == needNothing || !n.due(now, n.dialAt) {
		return
	}
	knownOnly := n.count((*session).onHearsay) >= maxHearsayDials
	for _, s := range n.open {
		switch {
		case s.view != nil || n.due(now, s.aloneUntil):
		case s.place.known:
			return
		default:
			knownOnly = true
		}
	}
	if p := n.pickPlace(now, knownOnly); p != nil && len(n.open) < maxSessions {
		n.dial(now, p)
		n.dialAt = now.Add(n.dialGap())
		n.wakeAt(n.dialAt)
	}
}

func (s *session) onHearsay() bool { return s.view == nil && !s.place.known }

func (n *Node) dialGap() time.Duration {
	switch n.need {
	case needAny:
		return n.between(stagger/2, stagger*3/2)
	case needRefuge:
		return n.between(stagger, maxRefugeDelay)
	}
	return n.between(minLeisure, maxLeisure)
}

// pickPlace returns the most promising address that is free to be dialed. Chance decides between
// equals, which spreads the fleet evenly.
func (n *Node) pickPlace(now mono.Instant, knownOnly bool) (best *place) {
	equals := 0
	for _, p := range n.places {
		if knownOnly && !p.known || !n.suits(p) || n.count(func(s *session) bool { return s.at(p) }) > 0 || !n.due(now, p.restAt) {
			continue
		}
		if best == nil || n.prefers(p, best) {
			best, equals = p, 1
		} else if !n.prefers(best, p) {
			if equals++; n.rng.IntN(equals) == 0 {
				best = p
			}
		}
	}
	return best
}

func (s *session) at(p *place) bool {
	return s.place.address == p.address || s.view != nil && (s.view.Server == p.server || s.view.Server == p.member.GetId())
}

func (n *Node) suits(p *place) bool {
	switch n.need {
	case needAny:
		return true
	case needRefuge:
		return p.member != nil && !p.member.Leaving
	case needHome:
		// A home that cannot be reached must not keep the node from having a standby.
		return p.member != nil && (p.member.Id == n.home.Id || n.count((*session).healthy) == 1)
	}
	return p.member != nil
}

func (n *Node) prefers(p, q *place) bool {
	switch {
	case n.lastHearsay && p.known != q.known:
		return p.known
	case p.failures != q.failures:
		return p.failures < q.failures
	case n.beyondCut(p) != n.beyondCut(q):
		return n.beyondCut(p)
	case n.need == needAny && p.learned != q.learned && (p.member == nil || q.member == nil):
		return p.learned > q.learned // A source has news.
	}
	return n.standing(p.member) > n.standing(q.member)
}

// beyondCut reports whether a stranded server cannot hear the one at p. If there is a majority, it is there.
func (n *Node) beyondCut(p *place) bool {
	return n.count(func(s *session) bool { return s.stranded() && slices.Contains(s.view.Silent, p.member.GetId()) }) > 0
}

// standing ranks servers by how much a session to them is worth.
func (n *Node) standing(server *pb.Server) int {
	switch {
	case server == nil:
		return 0
	case server.Role != pb.Voter:
		return 1
	case server.Leaving:
		return 2
	case n.need == needHome && server.Id == n.home.GetId():
		return 4
	}
	return 3
}

func (n *Node) dial(now mono.Instant, p *place) {
	var used sessionSet
	for _, s := range n.open {
		used |= s.bit
	}
	n.lastSession++
	n.lastHearsay = !p.known
	n.open = append(n.open, &session{id: n.lastSession, bit: 1 << bits.TrailingZeros32(^uint32(used)), place: p, dialed: now})
	n.out.Dials = append(n.out.Dials, Dial{n.lastSession, p.address})
}

// prune hangs up one session that owes nothing and is not needed: its server has been removed, or
// there are two healthy ones without it. The worst goes first, and of equals the oldest, so that
// the fleet does not gather on the servers that have been up longest.
func (n *Node) prune() {
	var worst *session
	healthy := n.count((*session).healthy)
	for _, s := range n.open {
		switch {
		case s == n.active || s.view == nil || !s.idle():
			continue
		case s.member == nil:
		case healthy < 2 || healthy == 2 && s.healthy():
			continue
		case n.atHome(s), s.stays() && n.count((*session).stays) == 1:
			continue
		}
		if worst == nil || n.worth(s) < n.worth(worst) {
			worst = s
		}
	}
	if worst != nil {
		n.hangUp(worst)
	}
}

func (n *Node) worth(s *session) int {
	if !s.healthy() {
		return -1
	}
	return n.standing(s.member)
}
