package sidecar

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/core/mono"
)

// An intent tells the shard's later holders that a promotion may be under way. It is written before the hook begins, and
// withdrawn once the promotion cannot take effect after a demotion. Whoever finds one waits it out before promoting.
//
// To keep the lease for that long is not enough: a node that is cut off cannot, and it can neither kill a promotion under
// sudo nor take back one that it has asked of a daemon. The hook begins only while the lease lasts, and so before any later
// grant. A wait that is counted from such a grant therefore needs no common clock.
type intent struct {
	Node string
	// Database tells this node's replica from one on another machine that has had its name.
	Database string
	// Within is how long after the lease the promotion can take effect, and Undo how much longer until it has been undone.
	Within, Undo time.Duration
}

// longestCommit is how long an intent's write is waited for. Each try is a new write, so on disks that are slower nothing is promoted.
const longestCommit = 10 * time.Second

// intents is what a keeper knows of its shard's. They are named by their revisions, and used with the turn.
type intents struct {
	// ours is one that the keeper answers for: whatever it warns of is over, or within the keeper's doubt or its present promotion.
	ours uint64
	// theirs is one that is being waited out. A lease that lapses and resumes does not begin the wait again.
	theirs      uint64
	theirsUntil client.Instant
	// lostUntil is when any that a restore or a lost history has hidden will be over. The cluster's word on that holds until
	// askAgainAt, since it grants nothing for the longest ttl after it has accepted a loss.
	lostUntil, askAgainAt client.Instant
}

// declare returns once no other database can come to lead, and later holders have been warned that this one may.
func (k *keeper) declare(ctx context.Context, db replica, lease *client.Lease) error {
	if err := k.heedIntent(ctx, db, lease); err != nil {
		return err
	}
	if err := k.heedRestore(ctx, db, lease); err != nil {
		return err
	}
	if db.StopIsFinal {
		return nil // The database is stopped before the lease can end, and that is the last word.
	}
	value, _ := json.Marshal(intent{ // It is a plain struct.
		Node: db.Node, Database: db.identity(),
		Within: max(db.PromoteTime, client.Instant(k.doubtUntil.Load()).Sub(client.Now())),
		Undo:   db.undoTime(),
	})
	return insist(ctx, lease, "record the promotion", func() error {
		revision, err := lease.Put(lease.Context(), pb.IntentKey, value)
		k.intents.ours = cmp.Or(revision, k.intents.ours)
		return err
	})
}

// heedIntent makes the shard's intent ours, if there is one.
func (k *keeper) heedIntent(ctx context.Context, db replica, lease *client.Lease) error {
	var item client.Item
	err := insist(ctx, lease, "look for an earlier promotion", func() (err error) {
		item, err = k.node.Get(lease.Context(), db.Shard, pb.IntentKey)
		return err
	})
	switch {
	case errors.Is(err, client.ErrNotFound):
		k.intents.ours = 0
		return nil
	case err != nil:
		return err
	case item.Revision == k.intents.ours:
		return nil
	}
	var found intent
	if err := json.Unmarshal(item.Value, &found); err != nil {
		return fmt.Errorf("the shard's key %s is not as tenure hold writes it: %w", pb.IntentKey, err)
	}
	if found.Database == db.identity() { // An earlier hold began it. It does no harm for as long as we keep the lease.
		k.doubt(client.Now().Add(found.Within))
		k.intents.ours = item.Revision
		return nil
	}
	if item.Revision != k.intents.theirs {
		k.intents.theirs = item.Revision
		k.intents.theirsUntil = client.Now().Add(mono.AtLeast(found.Within + found.Undo))
	}
	db.log().Warn("waiting: an earlier holder's promotion may yet take effect", "node", found.Node, "for", max(0, k.intents.theirsUntil.Sub(client.Now())))
	if err := k.waitOut(ctx, lease, k.intents.theirsUntil); err != nil {
		return err
	}
	k.intents.ours = item.Revision
	return nil
}

// undoTime is until the next keepDown has ended, at its slowest.
func (db replica) undoTime() time.Duration {
	return checkEvery + checkTries*db.DemoteTime + db.StopTime
}

// heedRestore waits out an intent that a backup may be too old to have, or that was in a lost history. Its times are lost with it, so they are taken to be ours.
func (k *keeper) heedRestore(ctx context.Context, db replica, lease *client.Lease) error {
	if now := client.Now(); now >= k.intents.askAgainAt && !db.StopIsFinal {
		var answer *pb.Answer
		err := insist(ctx, lease, "ask whether the cluster was restored", func() (err error) {
			answer, err = k.node.Do(lease.Context(), pb.CallOf(&pb.GetLeaseRequest{Shard: db.Shard, Explain: true}))
			return err
		})
		if err != nil {
			return err
		}
		left := db.lostIntentLasts(answer.GetLease())
		k.intents.lostUntil = client.Now().Add(left)
		k.intents.askAgainAt = now.Add(mono.AtMost(pb.MaxTTL))
		if left > 0 {
			db.log().Warn("waiting: a promotion from before the cluster was restored, or lost history, may yet take effect", "for", left)
		}
	}
	return k.waitOut(ctx, lease, k.intents.lostUntil)
}

func (db replica) lostIntentLasts(explained *pb.Lease) time.Duration {
	if explained.GetRestoredAgo() == nil {
		return 0
	}
	return max(0, mono.AtLeast(db.PromoteTime+db.undoTime())-explained.RestoredAgo.AsDuration())
}

func (k *keeper) waitOut(ctx context.Context, lease *client.Lease, until client.Instant) error {
	for client.Now() < until {
		k.keepDown()
		if err := rest(ctx, lease, checkEvery); err != nil {
			return err
		}
	}
	return nil
}

// withdraw deletes our intent. If that fails, the next holder only waits in vain.
func (k *keeper) withdraw(ctx context.Context, lease *client.Lease) {
	if k.intents.ours == 0 {
		return
	}
	_, err := lease.Delete(ctx, pb.IntentKey, client.IfRevision(k.intents.ours))
	if err == nil || errors.Is(err, client.ErrConflict) {
		k.intents.ours = 0
	}
}

// withdrawWhenSettled is for a database that leads. Its demotion begins after ctx has ended, and so is the last word
// if no promotion can take effect by then.
func (k *keeper) withdrawWhenSettled(ctx context.Context, lease *client.Lease, p *promoter) {
	p.over.await(lingerTime) // Most hooks leave nothing running.
	for ; k.intents.ours != 0 && ctx.Err() == nil; _ = pause(ctx, feedEvery) {
		if p.settled(client.Instant(k.doubtUntil.Load())) {
			k.withdraw(ctx, lease)
		}
	}
}

// insist makes a call again for as long as the cluster is only too busy for it.
func insist(ctx context.Context, lease *client.Lease, what string, call func() error) error {
	for {
		err := call()
		switch {
		case err == nil:
			return nil
		case !errors.Is(err, client.ErrOverloaded) && !errors.Is(err, client.ErrNoAnswer):
			return cmp.Or(lease.Err(), fmt.Errorf("%s: %w", what, err))
		}
		if err := rest(ctx, lease, retryEvery); err != nil {
			return err
		}
	}
}

// rest pauses, and then says why the database should no longer be promoted, if there is a reason.
func rest(ctx context.Context, lease *client.Lease, d time.Duration) error {
	_ = pause(lease.Context(), d)
	return cmp.Or(lease.Err(), askedToGo(ctx, lease))
}
