package sidecar

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// findQuorum asks the cluster which quorum it relies on, since a driver must keep that one from the first write. If the database cannot, and
// can keep its own, the cluster's is removed. Only a database that leads can vouch for another, so none would ever lead again.
func (r *reign) findQuorum() error {
	if !r.db.Driven {
		return nil
	}
	k := r.keeper
	err := insist(k.life, r.lease, "ask for the shard's quorum", func() error {
		answer, err := k.node.Do(r.lease.Context(), pb.CallOf(&pb.GetLeaseRequest{Shard: r.db.Shard, Explain: true}))
		q := answer.GetLease().GetQuorum()
		r.quorum = client.Quorum{Members: q.GetMembers(), Copies: int(q.GetCopies())}
		return err
	})
	if err != nil || k.guard.CheckQuorum(r.quorum) == nil || k.guard.CheckQuorum(k.wish().Quorum) != nil {
		return err
	}
	r.db.log().Warn("replacing the shard's quorum, which the database cannot keep", "copies", r.quorum.Copies, "members", r.quorum.Members)
	r.quorum = client.Quorum{}
	return insist(k.life, r.lease, "remove the shard's quorum", func() error { return r.lease.SetQuorum(r.lease.Context(), client.Quorum{}) })
}

// keepQuorum tells the cluster the quorum that the shard is to have, and again whenever that changes.
func (r *reign) keepQuorum() {
	k := r.keeper
	told := new(client.Quorum) // It is nil after a change that has failed, which may have been made in part.
	var said string
	for r.over.Err() == nil {
		wanted := k.wish().Quorum
		if told != nil && reflect.DeepEqual(wanted, *told) {
			r.lacksQuorum.Store(false)
			select {
			case <-k.requorum:
			case <-r.over.Done():
			}
		} else if err := r.setQuorum(r.over, wanted); err == nil {
			told, said = &wanted, ""
			r.db.log().Info("the quorum is set", "copies", wanted.Copies, "members", wanted.Members)
		} else if told = nil; pause(r.over, time.Second) == nil && err.Error() != said {
			said = err.Error()
			r.db.log().Warn("the quorum is not set yet, and is tried until it is", "because", err)
		}
	}
}

// setQuorum changes the quorum in steps, so that what the cluster has been told is true at every moment. The cluster first gets a quorum
// that both the old setting and the new one satisfy. Then the database changes, and only then is the cluster told the new quorum.
func (r *reign) setQuorum(ctx context.Context, wanted client.Quorum) error {
	if r.db.Driven {
		if err := r.keeper.guard.CheckQuorum(wanted); err != nil {
			return fmt.Errorf("%w; the shard keeps the quorum that it has, so move it to a member", err)
		}
		if between := keptByBoth(r.quorum, wanted); between.Copies != r.quorum.Copies || len(between.Members) != len(r.quorum.Members) {
			if err := r.lease.SetQuorum(ctx, between); err != nil {
				return err
			}
			r.quorum = between
		}
		if err := r.db.driver.SetQuorum(ctx, wanted); err != nil {
			return err
		}
	}
	err := r.lease.SetQuorum(ctx, wanted)
	if err == nil || errors.Is(err, client.ErrOutcomeUnknown) {
		r.quorum = wanted
	}
	return err
}

// keptByBoth returns the strongest quorum that is true whichever of the two the database keeps.
func keptByBoth(a, b client.Quorum) client.Quorum {
	if a.Copies == 0 || b.Copies == 0 {
		return client.Quorum{}
	}
	members := slices.Sorted(slices.Values(slices.Concat(a.Members, b.Members)))
	return client.Quorum{Members: slices.Compact(members), Copies: min(a.Copies, b.Copies)}
}
