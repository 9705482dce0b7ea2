package holder

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/failsafe"
	"tenure/internal/core/mono"
)

// A Node whose Config has a Berth has the failsafe. It calls for sponsors and retracts by itself, on its sessions. The caller only
// carries asks and promises between nodes:
//
//	holder   Effects.Ask, to each of Effects.AskOf ──▶ Asked     sponsor
//	         Promised ◀── what that returns, if not nil
//
// They may be lost, repeated or late. The caller must know that each comes from the node that it names, and call Flush after Promised.
// A lease that lasts on promises has the same events as one that is renewed.

// A Peer is a sponsor's name, and the address at which it takes asks.
type Peer = failsafe.Peer

// Asked takes another node's ask, and returns the promise to send back, or nil if it is refused. It needs no Flush.
func (n *Node) Asked(now mono.Instant, ask *pb.Ask) *pb.Promise {
	if n.sponsor == nil {
		return nil
	}
	return n.sponsor.Asked(now, ask)
}

// Promised takes a promise from another node.
func (n *Node) Promised(now mono.Instant, promise *pb.Promise) {
	if n.sponsored != nil {
		n.sponsored.Promised(now, promise)
	}
}

// Peers returns the other nodes that an outage would have this one ask, so that the caller can connect to them beforehand.
// Call it again when the Effects say PeersChanged.
func (n *Node) Peers() []Peer {
	if n.sponsored == nil {
		return nil
	}
	return n.sponsored.Peers()
}

// Sponsors names the nodes on whose promises a lease would last through an outage, this one included. With none it would lapse.
func (n *Node) Sponsors(token Token) []string {
	if n.sponsored == nil {
		return nil
	}
	return n.sponsored.Sponsors(token)
}

func (n *Node) startFailsafe(now mono.Instant, cfg Config) {
	if cfg.Berth != 0 {
		shared := failsafe.Config{Berth: cfg.Berth, TTL: cfg.TTL, Margin: cfg.Margin, HeartbeatInterval: cfg.HeartbeatInterval, ClusterID: n.routing.ClusterID}
		n.sponsor = failsafe.NewSponsor(now, shared, &n.alarm, n.calls)
		n.sponsored = failsafe.NewHolder(shared, &n.alarm, n.calls, n.leases, n.sponsor, &n.out.Asking)
	}
}

func (n *Node) tickFailsafe(now mono.Instant) {
	if n.sponsor != nil {
		n.sponsor.Tick(now)
		n.sponsored.Tick(now)
	}
}

func (n *Node) noticeFailsafe(now mono.Instant, notice *pb.Notice) {
	if n.sponsor != nil {
		n.sponsor.GiveUp(now, notice.Retract)
		n.sponsored.Outdated(now, notice.Outdated)
	}
}

func (n *Node) renewedFailsafe(now mono.Instant, op *Op) {
	if n.sponsor != nil && op.Err == nil && n.state != ended {
		n.sponsor.Tidy(now)
		n.sponsored.Renewed(now, op)
	}
}

// stopPromising also keeps the node's own leases from lasting on promises, since the node is one of the sponsors of each.
func (n *Node) stopPromising() {
	if n.sponsor != nil {
		n.sponsor.Withdraw()
	}
}
