package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/network/hostport"
	"tenure/internal/network/lookup"
)

// PollEvery is how often a command looks at something that it is waiting for, such as a reshape or the move of a shard.
const PollEvery = 50 * time.Millisecond

// Await returns the change once it is over, with an error if it was cancelled. It outlasts leaders,
// outages and the servers that it first knew: only ctx makes it give up.
//
// Meanwhile it calls progress with each status, or with the reason why there is none.
func (o *Operator) Await(ctx context.Context, change *pb.Change, progress func(*pb.StatusResponse, error)) (*pb.Change, error) {
	for change.InFlight() {
		status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
		if err == nil && status.Change.GetId() != change.Id {
			change, err = o.outcome(ctx, change)
		} else if ctx.Err() == nil {
			progress(status, err)
		}
		if r := pb.RefusalOf(err); r != nil && !r.Reason.Transient() {
			return nil, err
		}
		if change.InFlight() && Pause(ctx, PollEvery) != nil {
			return nil, fmt.Errorf("change %d goes on without this command; repeat it to wait again: %w", change.Id, context.Cause(ctx))
		}
	}
	if change.GetPhase() == pb.Change_CANCELLED {
		return change, fmt.Errorf("change %d was cancelled, and the voters are as they were", change.Id)
	}
	return change, nil
}

// outcome looks up a change that is no longer in flight. With an error, it returns its argument.
func (o *Operator) outcome(ctx context.Context, change *pb.Change) (*pb.Change, error) {
	history, err := o.Cluster.History(ctx, &pb.HistoryRequest{})
	if err != nil {
		return change, err
	}
	for _, c := range history.Changes {
		if c.Id == change.Id {
			return c, nil
		}
	}
	return change, pb.Refuse(pb.Reason_NOT_FOUND, "change %d is no longer in the history", change.Id)
}

// OvertakeReshapes keeps any request for a reshape that is still on its way from beginning one. It does so by logging a cancel that finds
// nothing. A reshape may just have begun, so it returns the status after that cancel.
func (o *Operator) OvertakeReshapes(ctx context.Context) (*pb.StatusResponse, error) {
	noChange := 1<<63 | rand.Uint64() // So a late copy cancels none, and no other command's answer passes for ours.
	if _, err := o.Cluster.Cancel(ctx, &pb.CancelRequest{Change: noChange}); err != nil && pb.RefusalOf(err).GetReason() != pb.Reason_NOT_FOUND {
		return nil, err
	}
	return o.Cluster.Status(ctx, &pb.StatusRequest{})
}

// startingTime is how long a server that was started just before the command may need to listen.
const startingTime = 5 * time.Second

// AwaitStarting gives servers that are still starting a moment to answer. Whether they must is for the leader to say.
func (o *Operator) AwaitStarting(ctx context.Context, addresses []string) []Finding {
	return o.describe(ctx, addresses, startingTime)
}

// An Edit describes the voters that are wanted by how they differ from the present ones.
type Edit struct {
	Remove []string // Names or addresses.
	Add    []string // Addresses.
}

// Amend begins the reshape that an edit comes to, as Cluster.Reshape would. An edit that is in flight
// or already made comes to the same voters again, so repeating one is harmless.
//
// The voters are worked out from one configuration and asked for only from that one. Otherwise a
// change that slipped in between would be undone. Nor are they worked out again once a copy may have
// begun the change: the conflict may be with whoever cancelled that.
func (o *Operator) Amend(ctx context.Context, edit Edit, dryRun bool, ifConfig uint64) (*pb.ReshapeResponse, error) {
	for {
		history, err := o.Cluster.History(ctx, &pb.HistoryRequest{})
		if err != nil {
			return nil, err
		}
		voters, from, err := edit.apply(history)
		if err != nil {
			return nil, err
		}
		if ifConfig > from {
			return nil, pb.Refuse(pb.Reason_CONFLICT, "the configuration is %d, not %d", from, ifConfig)
		}
		response, err := o.Cluster.Reshape(ctx, &pb.ReshapeRequest{Voters: voters, DryRun: dryRun, IfConfig: cmp.Or(ifConfig, from)})
		if pb.RefusalOf(err).GetReason() != pb.Reason_CONFLICT || ifConfig != 0 || errors.Is(err, client.ErrOutcomeUnknown) {
			return response, err
		}
	}
}

func (e Edit) removes(voter *pb.Server) bool {
	return slices.ContainsFunc(e.Remove, func(old string) bool {
		address, _ := hostport.Parse(old)
		return voter.Name == old || SamePlace(voter.Address, address)
	})
}

// RefuseSquatters fails if a spare answers at the address of a voter that an edit keeps. The leader is sent only addresses, and would take
// that spare in, though nobody had named it.
func (o *Operator) RefuseSquatters(ctx context.Context, e Edit, within time.Duration) error {
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return err
	}
	kept := slices.DeleteFunc(slices.Clone(status.Servers), e.removes)
	for _, f := range o.describe(ctx, Addresses(kept), within) {
		known := func(s *pb.Server) bool {
			return s.Address == f.Address && s.Name == f.Server.GetName() && f.Backup == ""
		}
		if f.Err == nil && f.Stage == pb.Description_SPARE && !slices.ContainsFunc(kept, known) {
			return fmt.Errorf("nothing was done: a spare named %s is at %s, which is a voter's address; remove or replace that voter too, or stop the spare", f.Server.GetName(), f.Address)
		}
	}
	return nil
}

// Unmade explains an edit that has come to no change, though what it removes is still a voter. That is right only if a
// replacement in the same place has been made already, and then a member is found there.
func (e Edit) Unmade(change *pb.Change, added []Finding) error {
	for _, voter := range change.GetTo() {
		if change.InFlight() || !e.removes(voter) {
			continue
		}
		for _, f := range added {
			switch {
			case f.Err != nil:
				return fmt.Errorf("%s has not been replaced: no server answers at %s; start one there, and run this again", voter.Name, f.Address)
			case f.Stage != pb.Description_MEMBER && f.Server.GetId() == voter.Id && !SamePlace(voter.Address, f.Address):
				return fmt.Errorf("%s has not been replaced: %s has its id, as when two machines are made from one image; restart that on an empty directory", voter.Name, f.Address)
			}
		}
	}
	return nil
}

// apply returns the addresses of the voters that are wanted, and the configuration that they are
// worked out from.
func (e Edit) apply(history *pb.HistoryResponse) (addresses []string, from uint64, err error) {
	if len(history.Configurations) == 0 {
		return nil, 0, errors.New("the cluster reports no configuration")
	}
	config := history.Configurations[len(history.Configurations)-1]
	voters := config.Servers
	// A change that is leaving has made its last configuration. It may end under that number, so it must count as made.
	if n := len(history.Changes); n > 0 && history.Changes[n-1].InFlight() && history.Changes[n-1].Phase != pb.Change_LEAVING {
		voters = history.Changes[n-1].From
	}
	gone := "" // One that was removed before.
	for _, old := range e.Remove {
		address := old
		if named := func(s *pb.Server) bool { return s.Name == old }; !slices.ContainsFunc(history.Configurations, func(c *pb.Configuration) bool { return slices.ContainsFunc(c.Servers, named) }) {
			address, _ = hostport.Parse(old) // Only now, since one server's name may be another's host.
		}
		is := func(s *pb.Server) bool { return s.Name == old || SamePlace(s.Address, address) }
		had := func(c *pb.Configuration) bool {
			return slices.ContainsFunc(c.Servers, func(s *pb.Server) bool { return s.Role == pb.Voter && is(s) })
		}
		if !slices.ContainsFunc(history.Configurations, had) {
			return nil, 0, fmt.Errorf("no voter is named %s or has that address; `tenure cluster status` lists them", old)
		}
		if !slices.ContainsFunc(voters, is) {
			gone = old
		}
		voters = slices.DeleteFunc(slices.Clone(voters), is)
	}
	addresses = Addresses(voters)
	kept := len(addresses)
	for _, added := range e.Add {
		if !slices.ContainsFunc(addresses[:kept], func(a string) bool { return SamePlace(a, added) }) {
			addresses = append(addresses, added)
		}
	}
	if gone != "" && len(addresses) > kept { // A replacement must not turn into an addition.
		return nil, 0, fmt.Errorf("%s has been removed already; `tenure cluster status` lists the voters", gone)
	}
	if gone == "" && len(e.Remove) > 0 && len(addresses) < kept+len(e.Add) { // Nor into a removal.
		return nil, 0, fmt.Errorf("%s is a voter already; to have one voter fewer, use `tenure cluster remove`", e.Add[0])
	}
	return addresses, config.Number, nil
}

// SamePlace reports whether two addresses lead to one port, as a host's name and its IP do.
func SamePlace(a, b string) bool {
	if a == b {
		return true
	}
	hostA, portA, errA := net.SplitHostPort(a)
	hostB, portB, errB := net.SplitHostPort(b)
	if errA != nil || errB != nil || portA != portB {
		return false
	}
	ipsA, _ := lookup.System.Host(context.Background(), hostA)
	ipsB, _ := lookup.System.Host(context.Background(), hostB)
	return slices.ContainsFunc(ipsA, func(ip string) bool { return slices.Contains(ipsB, ip) })
}
