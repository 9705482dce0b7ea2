package main

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"

	"tenure/verify/history"
	"tenure/verify/lab/system"
)

// A change is a reshape. etcd has no such thing, so the driver does what a careful operator would, one
// member at a time: add the newcomers as learners, promote each once it has caught up, move leadership
// to a server that stays, and remove the rest.
type change struct {
	voters []system.Server
	// cancelled turns it into the removal of its learners.
	cancelled bool
	outcome   history.Stage
	// committed is the leader's commit index at the previous step. A learner that has applied it is
	// within one poll of the leader. etcd's own test, 90% of the log, passes long before that.
	committed uint64
	started   time.Time // When the last newcomer was.
}

// startGap separates the starts of newcomers. Two that start together each wait 7 s for the other's version.
const startGap = 250 * time.Millisecond

func (c *contact) Reshape(_ context.Context, voters []system.Server) (system.Change, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch last := len(c.changes) - 1; {
	case last < 0 || c.changes[last].outcome != "":
		c.changes = append(c.changes, &change{voters: voters})
	case !slices.Equal(c.changes[last].voters, voters):
		return 0, &system.Refused{Reason: "another change is in flight"}
	}
	return system.Change(len(c.changes)), nil
}

func (c *contact) Cancel(_ context.Context, id system.Change) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.changes[id-1].cancelled = true
	return nil
}

// Outcome takes the next steps of the change.
func (c *contact) Outcome(ctx context.Context, id system.Change) (history.Stage, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	ch := c.changes[id-1]
	if ch.outcome != "" {
		return ch.outcome, nil
	}
	members, err := c.members(ctx, true)
	if err != nil {
		return "", err
	}
	var staying, learners, leaving []*pb.Member
	for _, m := range members {
		switch _, wanted := ch.server(m); {
		case m.IsLearner:
			learners = append(learners, m)
		case wanted:
			staying = append(staying, m)
		default:
			leaving = append(leaving, m)
		}
	}
	switch {
	case ch.cancelled && len(learners) > 0:
		err = c.remove(ctx, learners[0])
	case ch.cancelled:
		ch.outcome = history.Cancelled
	case len(staying)+len(learners) < len(ch.voters):
		err = c.addLearners(ctx, ch, members)
	case len(learners) > 0:
		err = c.promote(ctx, ch, members, learners)
	case len(leaving) > 0:
		err = c.retire(ctx, leaving, staying[0])
	default:
		ch.outcome = history.Done
	}
	return ch.outcome, err
}

// server returns the wanted voter that a member is. One that has never run has no name yet.
func (ch *change) server(m *pb.Member) (system.Server, bool) {
	for _, s := range ch.voters {
		if slices.Contains(m.PeerURLs, peerURL(s)) {
			return s, true
		}
	}
	return system.Server{}, false
}

func (c *contact) addLearners(ctx context.Context, ch *change, members []*pb.Member) error {
	for _, s := range ch.voters {
		if slices.ContainsFunc(members, func(m *pb.Member) bool { return slices.Contains(m.PeerURLs, peerURL(s)) }) {
			continue
		}
		added, err := pb.NewClusterClient(c.conn).MemberAdd(ctx, &pb.MemberAddRequest{PeerURLs: []string{peerURL(s)}, IsLearner: true})
		if err != nil {
			return err
		}
		c.names.Store(added.Member.ID, s.Name)
	}
	return nil
}

// promote starts etcd in the learners that are still spares, and gives a vote to those that keep up.
func (c *contact) promote(ctx context.Context, ch *change, members, learners []*pb.Member) error {
	leader, err := status(ctx, c.conn)
	if err != nil {
		return err
	}
	defer func() { ch.committed = leader.RaftIndex }()
	var list []string
	for _, m := range members {
		s, _ := ch.server(m)
		list = append(list, cmp.Or(m.Name, s.Name)+"="+m.PeerURLs[0])
	}
	for _, m := range learners {
		s, _ := ch.server(m)
		if m.Name == "" {
			// Telling it fails once it is no longer a spare.
			if time.Since(ch.started) > startGap && tell(ctx, s, list, embed.ClusterStateFlagExisting) == nil {
				ch.started = time.Now()
			}
			continue
		}
		if ch.committed == 0 || applied(ctx, s) < ch.committed {
			continue
		}
		if _, err := pb.NewClusterClient(c.conn).MemberPromote(ctx, &pb.MemberPromoteRequest{ID: m.ID}); err != nil {
			return err
		}
	}
	return nil
}

// applied returns how far a server has got, or zero. A newcomer leaves callers hanging until it is ready.
func applied(ctx context.Context, s system.Server) uint64 {
	ctx, cancel := context.WithTimeout(ctx, startGap)
	defer cancel()
	conn := dial(s.Address.String(), netip.Addr{})
	defer conn.Close()
	answer, _ := status(ctx, conn)
	return answer.GetRaftAppliedIndex()
}

// retire removes one old voter, after moving leadership to successor if it lies with any of them.
func (c *contact) retire(ctx context.Context, leaving []*pb.Member, successor *pb.Member) error {
	s, err := status(ctx, c.conn)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(leaving, func(m *pb.Member) bool { return m.ID == s.Leader }) {
		_, err := pb.NewMaintenanceClient(c.conn).MoveLeader(ctx, &pb.MoveLeaderRequest{TargetID: successor.ID})
		return err
	}
	return c.remove(ctx, leaving[0])
}

func (c *contact) remove(ctx context.Context, m *pb.Member) error {
	_, err := pb.NewClusterClient(c.conn).MemberRemove(ctx, &pb.MemberRemoveRequest{ID: m.ID})
	return err
}
