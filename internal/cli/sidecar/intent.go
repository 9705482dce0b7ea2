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

// An intent is a record in the shard's metadata which tells later holders that a promotion may be under way. It is written before the hook
// begins, and withdrawn once the promotion cannot take effect after a demotion. A holder that finds one waits it out before it promotes.
//
// Keeping the lease for that long would not be enough. A node that is cut off cannot keep it, and it can neither kill a promotion under
// sudo nor take back one that it has asked of a daemon. The hook begins only while the lease lasts, and so before any later grant. The next
// holder can therefore count its wait from its own grant, and needs no common clock.
type intent struct {
	Node string
	// Database tells this node's replica from one on another machine that has had its name.
	Database string
	// Within is how long after the lease the promotion can take effect, and Undo how much longer until it has been undone.
	Within, Undo time.Duration
}

// longestCommit is how long an intent's write is waited for. Each try is a new write, so on disks that are slower nothing is promoted.
const longestCommit = 10 * time.Second

// intents is what a keeper knows of its shard's intents. Each is named by the revision that wrote it. The fields are guarded by the turn.
type intents struct {
	// ours is the intent that the keeper has taken on. The promotion that it warns of is over, is the keeper's present one, or is covered
	// by keeper.doubtUntil.
	ours uint64
	// heeded means that a reign has read the shard's intent, so that any which is there now is accounted for.
	heeded bool
	// theirs is another node's intent, which is being waited out. A lease that lapses and resumes does not begin the wait again.
	theirs      uint64
	theirsUntil client.Instant
	// A restore or a loss of history may have hidden an intent. lostUntil is when any such intent will be over. The cluster need not be
	// asked about that again before askAgainAt, since it grants nothing for the longest ttl after it has accepted a loss.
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

// heedIntent reads the shard's intent, if there is one. It waits out that of another database, and then takes the intent on as ours.
func (k *keeper) heedIntent(ctx context.Context, db replica, lease *client.Lease) error {
	var item client.Item
	err := insist(ctx, lease, "look for an earlier promotion", func() (err error) {
		item, err = k.node.Get(lease.Context(), db.Shard, pb.IntentKey)
		return err
	})
	switch {
	case errors.Is(err, client.ErrNotFound):
		k.intents.ours, k.intents.heeded = 0, true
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
		k.intents.ours, k.intents.heeded = item.Revision, true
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
	k.intents.ours, k.intents.heeded = item.Revision, true
	return nil
}

// A past is what an earlier `tenure hold` may have left undone. Whoever waits out its intent counts on this node to go on demoting the
// database, even if that hold has been killed with its watchdog.
type past struct {
	// Until the intent has been read, a promotion may take effect at any time before unknownUntil.
	read         event
	unknownUntil client.Instant
	// doubtUntil is set before read is closed, if the intent is this node's. It is zero again once the keeper has taken the doubt on.
	doubtUntil client.Instant
}

// isPending reports whether the database is to be demoted as often as in a doubt, since there may be one.
func (p *past) isPending() bool {
	if p.read.happened() {
		return p.doubtUntil != 0
	}
	return client.Now() < p.unknownUntil
}

// lookBack begins to read the shard's intent. The node's name is enough to claim it, since a container that is started again is not the
// same machine, and to demote a standby does no harm.
func (k *keeper) lookBack() *past {
	p := &past{read: make(event), unknownUntil: client.Now().Add(k.db.PromoteTime)}
	if k.db.Driven { // It writes none.
		close(p.read)
		return p
	}
	go func() {
		select {
		case <-k.joined:
		case <-k.life.Done():
			return
		}
		defer k.stirred.Ring()
		for ; k.life.Err() == nil; _ = pause(k.life, checkEvery) {
			item, err := k.node.Get(k.life, k.db.Shard, pb.IntentKey)
			if found := new(intent); err == nil && json.Unmarshal(item.Value, found) == nil && found.Node == k.db.Node {
				p.doubtUntil = client.Now().Add(found.Within)
			}
			if err == nil || errors.Is(err, client.ErrNotFound) {
				close(p.read)
				return
			}
		}
	}()
	return p
}

// inherit takes on the doubt that lookBack has found. It is called with the turn.
func (k *keeper) inherit(p *past) {
	if p.read.happened() && p.doubtUntil != 0 {
		if !k.intents.heeded {
			k.db.log().Warn("a promotion that an earlier tenure hold has begun may yet take effect", "for", max(0, p.doubtUntil.Sub(client.Now())))
			k.doubt(p.doubtUntil)
		}
		p.doubtUntil = 0
	}
}

// undoTime is the longest that it can take to undo a late promotion: the time until the next keepDown has ended.
func (db replica) undoTime() time.Duration {
	return checkEvery + checkTries*db.DemoteTime + db.StopTime
}

// heedRestore waits out an intent that a backup may be too old to have, or that was in a lost history. That intent's times are lost with
// it, so it assumes that the earlier holder had the same time limits as we have.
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

// withdrawWhenSettled withdraws the intent while the database still leads, once no promotion can take effect any more. The reign's demotion
// begins only after ctx has ended, so it will then be the last word.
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
