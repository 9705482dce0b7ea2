package leader

import (
	"strings"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica/requests"
	"tenure/internal/core/state"
	"tenure/internal/core/timing"
)

// aboutCluster answers an operator's call, or returns nil if that must wait.
func (d *describer) aboutCluster(c *requests.Call) *pb.Answer {
	switch c.Request.(type) {
	case *pb.Call_Reshape, *pb.Call_Cancel, *pb.Call_Upgrade:
		return d.reshape.decide(c)
	case *pb.Call_Transfer:
		return d.transfer.decide(c, d.leaderState)
	case *pb.Call_History:
		history := &pb.HistoryResponse{Changes: d.State.Members.Changes, Configurations: d.State.Members.Configurations}
		return &pb.Answer{Response: &pb.Answer_History{History: history}}
	}
	status := d.status()
	if c.Within().All() {
		status.SomeUnled = d.someUnled()
	} else {
		lost := status.LostHistory != nil
		status = withoutTotals(status, c.Within())
		if lost { // That bears on every team, whoever's nodes have noticed it.
			status.LostHistory = &pb.LostHistory{}
		}
	}
	return &pb.Answer{Response: &pb.Answer_Status{Status: status}}
}

func (d *describer) someUnled() []*pb.StatusResponse_Unled {
	some := d.chooser.Explainer().SomeUnled(d.now())
	for _, id := range d.tally.lastStranded.some {
		if len(some) < someUnled && d.leaderState.StrandedBy(d.leaderState.Shard(id)) != nil {
			l := d.chooser.Explainer().Unled(d.now(), id, "")
			some = append(some, &pb.StatusResponse_Unled{Shard: l.Shard, Why: l.WhyUnled})
		}
	}
	return some
}

// Status is the cluster as the leader in office sees it.
func (t *Term) Status() *pb.StatusResponse { return t.dispatcher.status() }

func (d *describer) status() *pb.StatusResponse {
	config := d.State.Members.Config()
	progress := d.chooser.Progress(d.now())
	status := &pb.StatusResponse{
		ClusterId: config.ClusterId, Config: config.Number, Leader: d.Peers.Name(d.Env.ID), Servers: config.Servers,
		Change: d.State.Members.Change(), Term: d.Raft.Role().Term, Revision: d.leaderState.Revision(),
		Tolerates: uint32(d.followers.tolerated()),
		Nodes:     uint32(d.leaderState.NodeCount()), Leases: uint32(d.leaderState.Leases()), Unled: uint32(progress.Unled + d.leaderState.Unusable(d.now())),
		LostHistory: d.leaderState.LostHistory(), Pauses: d.leaderState.Pauses(d.now()), Fleet: d.tally.last,
		Granting: &pb.Granting{Filled: progress.Filled, Rate: uint32(progress.Rate)},
	}
	status.OtherHistories = d.Peers.PartedAddresses()
	status.Unled += uint32(d.tally.lastStranded.count)
	status.Risks, status.Policies = d.chooser.Explainer().Risks(), d.leaderState.Policies()
	status.Failsafe = d.leaderState.Failsafe.Status()
	status.LeaderId = d.Env.ID
	status.DisksFull = d.room.full
	status.EtcdShut = d.State.KeyspaceShut() || d.leaderState.Reissuing() // That is shut once it is raised.
	status.Warnings = d.warnOfShutKeys()
	status.Version = config.VersionInForce()
	status.Healing = d.reshape.healer.status()
	status.Rebalancing = d.balancer.Status(d.now())
	if progress.Saturated > 0 {
		status.Granting.Saturated = durationpb.New(progress.Saturated)
	}
	for _, s := range config.Servers {
		p := d.followers.progress(s)
		if trouble := d.reshape.healer.againstStandIn(s.Id); trouble != "" {
			p.Reason += ", but " + trouble
		}
		status.Progress = append(status.Progress, p)
		if p.Live || p.Deaf {
			status.Warnings = append(status.Warnings, d.warnings(s)...)
		}
	}
	for _, name := range d.Comparer.Differed() {
		status.Warnings = append(status.Warnings, "the state of "+name+" has differed from the leader's within the last hour; see TenureStatesDiffer in the runbook")
	}
	return status
}

func (d *describer) warnings(s *pb.Server) (all []string) {
	if d.room.ofServer(s.Id) <= 0 {
		all = append(all, "the disk of "+s.Name+" is down to its reserve; delete metadata, or enlarge it")
	}
	if mismatch := d.Peers.Checkup(s.Id).GetMismatch(); mismatch != "" {
		all = append(all, s.Name+" "+mismatch)
	}
	if trouble := d.undersized(s.Id); trouble != "" {
		all = append(all, s.Name+" "+trouble+"; see the manual's page on sizing")
	}
	return all
}

// undersized says how a server is outside docs/operate/sizing.md, or returns "". It goes only by figures that have lasted.
func (d *describer) undersized(id uint64) string {
	slow, leads := d.Disks.UsualSync(id) >= timing.Stall, id == d.Env.ID
	switch {
	case slow && d.Disks.Frozen(id) >= timing.Stall:
		return "keeps being frozen, as by a CPU quota with a long period"
	case slow:
		return "usually takes half a second or more to sync its disk"
	case leads && d.Requests.Starved():
		return "gets more messages than its cores or its link can take"
	case leads && d.Requests.RoundTrip() >= timing.Stall:
		return "needs half a second or more for a round trip to a majority"
	}
	return ""
}

// listNodes costs a step for each node on the page, and a far smaller one for each that the caller may not see.
func (d *describer) listNodes(c *pb.Call) *pb.Answer {
	req := c.GetListNodes()
	page := &pb.ListNodesResponse{}
	size := state.PageSize(req.Limit)
	for _, n := range d.leaderState.NodesFrom(max(req.Prefix, req.After+"\x00")) {
		if !strings.HasPrefix(n.Name, req.Prefix) {
			break
		}
		if !shows(c, n) {
			continue
		}
		if len(page.Nodes) == size {
			page.Next = page.Nodes[size-1].Name
			break
		}
		standing, _ := n.Candidacies()
		page.Nodes = append(page.Nodes, &pb.ListNodesResponse_Node{
			Name: n.Name, Incarnation: n.Incarnation, Address: n.Address, Zone: n.Zone, Live: d.leaderState.Live(d.now(), n),
			Drained: n.Drained, Leases: uint32(len(n.Held)), Candidacies: uint32(standing),
		})
	}
	return &pb.Answer{Response: &pb.Answer_ListNodes{ListNodes: page}}
}
