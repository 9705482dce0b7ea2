package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
	"tenure/internal/server/problems"
)

type clusterCommands struct {
	Init        clusterInit        `cmd:"" help:"Found a cluster on 3 to 7 spares, once in its life."`
	Status      clusterStatus      `cmd:"" help:"Show the servers, the leader and any change in flight."`
	Reshape     clusterReshape     `cmd:"" help:"Make these the voters, whichever they are now."`
	Replace     clusterReplace     `cmd:"" help:"Reshape, with a spare in place of one voter."`
	Add         clusterAdd         `cmd:"" help:"Reshape, with these spares as more voters."`
	Remove      clusterRemove      `cmd:"" help:"Reshape, without these voters."`
	Cancel      clusterCancel      `cmd:"" help:"End the change in flight, if its newcomers are still catching up."`
	History     clusterHistory     `cmd:"" help:"List the latest changes."`
	Transfer    clusterTransfer    `cmd:"" help:"Hand leadership to another voter."`
	Spares      clusterSpares      `cmd:"" help:"Name or list the spares that replace a dead voter unasked."`
	Upgrade     clusterUpgrade     `cmd:"" help:"Turn on the version that every server's build now knows. There is no way back."`
	AcceptRisk  clusterAcceptRisk  `cmd:"" help:"Have restarted servers stop waiting for those that will not return. Data is lost if one of their disks is old."`
	AcceptLoss  clusterAcceptLoss  `cmd:"" help:"Give up history that the cluster has lost, and let the nodes that were told of it back in."`
	LiftEmbargo clusterLiftEmbargo `cmd:"" help:"After a restore or an accepted loss, say that the old nodes with the failsafe are stopped, so that grants can begin."`
	Publish     clusterPublish     `cmd:"" help:"Keep a file or a DNS record current, for nodes that have lost the cluster."`
}

type clusterInit struct {
	Addresses []string `arg:"" type:"addresses" name:"addr" help:"Where each founder listens."`
}

func (c *clusterInit) Run(ctx context.Context, p *program) error {
	p.Servers = c.Addresses
	o, err := p.connect()
	if err != nil {
		return err
	}
	status, err := o.Init(ctx)
	if err != nil {
		return err
	}
	if len(c.Addresses)%2 == 0 {
		p.say("warning: %d voters survive no more failures than %d", len(c.Addresses), len(c.Addresses)-1)
	}
	return p.printStatus(status)
}

type clusterStatus struct{}

func (clusterStatus) Run(ctx context.Context, p *program, o *operator.Operator) error {
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err == nil {
		if !p.JSON {
			defer p.explainAsides(o.SurveyLive(ctx, status, surveyPatience), asidesBesideALeader)
		}
		return p.printStatus(status)
	}
	return p.explainNoLeader(ctx, o, err)
}

const surveyPatience = time.Second

func (p *program) printStatus(s *pb.StatusResponse) error {
	return p.print(s, statusSummary(s), serverTable(s))
}

func serverTable(s *pb.StatusResponse) *table {
	t := newTable("SERVER", "ADDRESS", "ZONE", "ROLE", "STATE")
	byName := func(a, b *pb.Server) int { return strings.Compare(a.Name, b.Name) }
	for _, server := range slices.SortedStableFunc(slices.Values(s.Servers), byName) {
		role := server.Role
		switch {
		case server.Joining:
			role += ",joining"
		case server.Leaving:
			role += ",leaving"
		}
		t.add(server.Name, server.Address, server.Zone, role, stateOf(s, server))
	}
	return t
}

func statusSummary(s *pb.StatusResponse) string {
	summary := fmt.Sprintf("cluster %s, configuration %d, led by %s in term %d; %s may fail\n",
		s.ClusterId, s.Config, s.Leader, s.Term, count(s.Tolerates, "more server"))
	if !s.TotalsWithheld {
		summary += fmt.Sprintf("%s, %s, %s\n", count(s.Nodes, "node"), count(s.Leases, "lease"), count(s.Unled, "unled shard"))
	}
	if s.DisksFull {
		summary += problems.DisksFull + "\n"
	}
	for _, warning := range s.Warnings {
		summary += "warning: " + warning + "\n"
	}
	for _, risk := range slices.Concat(problems.OfFailsafe(s.Failsafe), problems.Among(s.Risks)) {
		summary += "warning: " + risk + "\n"
	}
	if exposure := problems.Exposure(s.Failsafe); exposure != "" && !s.TotalsWithheld {
		summary += exposure + "\n"
	}
	summary += describeFleet(s)
	for _, unled := range s.SomeUnled {
		summary += fmt.Sprintf("%s is unled: %s\n", unled.Shard, unled.Why)
	}
	if saturated := s.Granting.GetSaturated().AsDuration(); saturated >= time.Second {
		summary += fmt.Sprintf("filling slowly: the leader has been granting as fast as it can for %v, at %s a second\n",
			saturated.Round(time.Second), count(s.Granting.Rate, "shard"))
	}
	if r := s.Rebalancing; r.GetOnce() != nil || r.GetAutomatic() != nil {
		summary += describeRebalancing(r) + "\n"
	}
	if s.Change != nil {
		summary += fmt.Sprintf("change %d, %s: %s\n", s.Change.Id, s.Change.Describe(), words(s.Change.Phase))
	}
	return summary + describeVersions(s) + describeHealing(s) + describeLoss(s.LostHistory) + describeOtherHistories(s)
}

// stateOf puts the leader's view of a server into words.
func stateOf(s *pb.StatusResponse, server *pb.Server) string {
	i := slices.IndexFunc(s.Progress, func(p *pb.Progress) bool { return p.Id == server.Id })
	switch {
	case i < 0:
		return ""
	case s.Progress[i].Deaf:
		return s.Progress[i].Reason
	case !s.Progress[i].Live && strings.Contains(s.Progress[i].Reason, "lost its data"):
		return "not heard from; " + s.Progress[i].Reason
	case !s.Progress[i].Live:
		return "not heard from"
	case s.LedBy(server.Id, server.Name) && s.Progress[i].Reason != "":
		return "leader; " + s.Progress[i].Reason
	case s.LedBy(server.Id, server.Name):
		return "leader"
	}
	progress := s.Progress[i]
	state := fmt.Sprintf("%v behind", progress.Lag.AsDuration().Round(time.Millisecond))
	if progress.Download != nil {
		state = describeDownload(progress.Download)
	}
	if progress.Reason != "" {
		state += "; " + progress.Reason
	}
	return state
}

func describeDownload(d *pb.Download) string {
	text := fmt.Sprintf("%.0f of %.0f MB", float64(d.Bytes)/1e6, float64(d.TotalBytes)/1e6)
	if d.TimeLeft != nil {
		text += fmt.Sprintf(", %v left", d.TimeLeft.AsDuration().Round(time.Second))
	}
	if d.Trouble != "" {
		text += " (" + d.Trouble + ")"
	}
	return text
}

func surveyTable(found []operator.Finding) *table {
	t := newTable("ADDRESS", "SERVER", "CLUSTER", "CONFIG", "TERM", "COMMITTED", "STATE")
	for _, f := range found {
		if f.Err != nil {
			t.add(f.Address, "", "", "", "", "", "no answer: "+explain(f.Err))
			continue
		}
		state := words(f.Stage)
		if f.Download != nil {
			state += ", " + describeDownload(f.Download)
		}
		if awaitsOthers(f) {
			state += ", waiting for " + strings.Join(f.Awaits, " ")
		}
		if hasParted(f) {
			state += ", with another history than " + strings.Join(f.PartedFrom, " ")
		}
		if hasAsides(f) {
			state += ", with data set aside"
		} else if isSpare(f) {
			state += ", in no cluster"
		}
		t.add(f.Address, f.Server.Name, f.Configuration.GetClusterId(), f.Configuration.GetNumber(), f.Term, f.CommitIndex, state)
	}
	return t
}

type clusterCancel struct{}

func (clusterCancel) Run(ctx context.Context, p *program, o *operator.Operator) error {
	// Naming the change makes a retry harmless: it cannot cancel the next one.
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err == nil && status.Change == nil {
		status, err = o.OvertakeReshapes(ctx)
	}
	if err != nil {
		return err
	}
	if status.Change == nil {
		return errors.New("no change is in flight; `tenure cluster history` shows how the last one ended")
	}
	response, err := o.Cluster.Cancel(ctx, &pb.CancelRequest{Change: status.Change.Id})
	if err != nil {
		return err
	}
	return p.print(response, fmt.Sprintf("cancelled change %d, %s", response.Change.GetId(), response.Change.Describe()))
}

type clusterHistory struct{}

func (clusterHistory) Run(ctx context.Context, p *program, o *operator.Operator) error {
	history, err := o.Cluster.History(ctx, &pb.HistoryRequest{})
	if err != nil {
		return err
	}
	t := newTable("CHANGE", "ENDED AT", "PHASE", "BY", "VOTERS")
	for _, c := range history.Changes {
		ended := ""
		if !c.InFlight() {
			ended = fmt.Sprint(c.EndedAt)
		}
		t.add(c.Id, ended, words(c.Phase), c.By, c.Describe())
	}
	return p.print(history, t)
}

func names(servers []*pb.Server) string {
	var names []string
	for _, s := range servers {
		names = append(names, s.Name)
	}
	slices.Sort(names)
	return strings.Join(names, " ")
}

type clusterTransfer struct {
	Name string `arg:"" optional:"" help:"The voter to hand over to. Without one, the leader chooses."`
}

func (c *clusterTransfer) Run(ctx context.Context, p *program, o *operator.Operator) error {
	response, err := o.Cluster.Transfer(ctx, &pb.TransferRequest{Name: c.Name})
	if err != nil {
		return err
	}
	if c.Name != "" && response.Leader != c.Name {
		return fmt.Errorf("%s has been elected, and not %s; run the command again", response.Leader, c.Name)
	}
	return p.print(response, response.Leader+" leads")
}
