package host

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/replica/comparison"
	"tenure/internal/core/replica/latency"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/process/delay"
	"tenure/internal/process/mailbox"
	"tenure/internal/server/budget"
	"tenure/internal/server/callers"
	"tenure/internal/storage/raftlog"
	"tenure/internal/storage/store"
)

// choreEvery is the period of work that is in no hurry: trimming the log, probing an idle disk, and watching over the fetch of a new state.
const choreEvery = time.Second

const (
	fetchBytes    = 2 << 20               // How much of the log is read at a time, for a follower that is behind.
	reportBytes   = 256 << 10             // The answers that are read from the store go to the loop in events of about this size.
	reportEvery   = 50 * time.Millisecond // Workers report this often, or a long run of reads or writes would look like a stalled disk.
	reportUpdates = 4                     // At most this many updates are written together, since a store that is behind waits in proportion to what it is given.
	queryWorkers  = 8                     // Enough reads at once to hide a disk's latency.

	// A page of a list ends after pageTime, in which a healthy server reads several of the largest pages. Lists have workers of their own, so no other
	// read waits behind a list, and lists cannot take every core. All 32 lists that can be open are answered in under half a second.
	pageTime    = 5 * time.Millisecond
	listWorkers = 2
)

// startQueue starts workers, which each take all that is waiting and finish the queue before they stop.
// The queue has no bound of its own, because the loop must never wait: the replica bounds what it has outstanding.
func startQueue[T any](h *host, workers int, doing string, work func([]T) error) *mailbox.Box[T] {
	queue := mailbox.New[T]()
	for range workers {
		h.workers.Go(func() {
			for last := false; !last; {
				select {
				case <-queue.Ready():
				case <-h.ctx.Done():
					last = true
				}
				items := queue.TakeAll(nil)
				if len(items) == 0 {
					continue
				}
				if err := work(items); err != nil {
					h.fail(doing, err)
					return
				}
			}
		})
	}
	return queue
}

func (h *host) startWorkers() {
	h.identities = startQueue(h, 1, "save the identity", h.saveIdentity)
	if h.store == nil {
		h.workers.Go(h.surveyAsides)
		return
	}
	storer := state.NewStorer()
	h.appends = startQueue(h, 1, "write the log", h.writeLog)
	h.updates = startQueue(h, 1, "write the state", func(updates []*state.Update) error { return h.writeState(storer, updates) })
	h.queries = startQueue(h, queryWorkers, "read the state", h.query)
	h.lists = startQueue(h, listWorkers, "list the state", h.list)
	h.workers.Go(func() { h.hub.Run(h.ctx) })
	h.workers.Go(h.tidy)
	h.workers.Go(h.watchRoom)
	h.workers.Go(h.reclaim)
	h.workers.Go(h.scrub)
	h.workers.Go(h.seekOriginal)
	h.workers.Go(h.checkUp)
	h.workers.Go(func() { h.every(choreEvery, "write the log", h.probeLog) })
}

func (h *host) saveIdentity(all []*wire.Identity) error {
	defer h.saving(latency.Identity)()
	return h.dir.SaveIdentity(all[len(all)-1])
}

// probeLog finds out whether a log that has been idle has hung.
func (h *host) probeLog() error {
	if h.logWritten.Swap(false) {
		return nil
	}
	defer h.saving(latency.IdleLog)()
	return h.log.Probe()
}

// saving tells the replica that a write has begun, and done tells it that the write has ended. The replica uses them to notice a slow or hung disk.
func (h *host) saving(what latency.Save) (done func()) {
	h.post(func(r *replica.Replica, now mono.Instant) { r.Saving(now, what) })
	return func() { h.post(func(r *replica.Replica, now mono.Instant) { r.Saved(now, what) }) }
}

// writeLog is the group commit: all the appends that arrived during one sync share the next. The replica hears that they are stored only after the
// sync, and after the sync marker has been told of it.
func (h *host) writeLog(appends []replica.Append) error {
	h.logWritten.Store(true)
	began := time.Now()
	for i, a := range appends {
		if err := h.dir.Append(a.Hard, a.Entries, i == len(appends)-1); err != nil {
			return err
		}
	}
	h.front.Synced(time.Since(began))
	if err := h.dir.Testify(); err != nil {
		return err
	}
	h.report(h.appends.Idle(), func(r *replica.Replica, now mono.Instant) { r.Appended(now, len(appends)) })
	return nil
}

// passOn gives applied updates to the store and to the watchers. The updates are committed, so the watchers need not wait for the store.
func (h *host) passOn(updates []*state.Update) {
	h.updates.Put(updates...)
	for _, u := range updates {
		h.hub.Applied(u)
	}
}

// writeState writes updates to the store a few at a time, and reports each batch to the replica. If a burst were written in one piece, the replica
// could not tell that from a stalled disk.
func (h *host) writeState(storer *state.Storer, updates []*state.Update) error {
	for len(updates) > 0 {
		written, err := h.writeSome(storer, updates[:min(len(updates), reportUpdates)], reportEvery)
		if err != nil {
			return err
		}
		updates = updates[written:]
	}
	return nil
}

// writeSome stops when its time is up, but writes at least one update: a starved thread may lose all of that time before it begins.
func (h *host) writeSome(storer *state.Storer, updates []*state.Update, within time.Duration) (written int, err error) {
	var answers [][]*pb.Answer
	err = h.store.Update(func(w state.Writer) error {
		for began := time.Now(); len(answers) < len(updates); {
			a, err := storer.Store(w, updates[len(answers)])
			if err != nil {
				return err
			}
			answers = append(answers, a)
			if updates[len(answers)-1].Digest != nil || time.Since(began) >= within {
				break
			}
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	h.startDigest(updates[len(answers)-1].Digest)
	for _, u := range updates[:len(answers)] {
		h.showKeyspace(u)
		if slices.ContainsFunc(u.Writes, func(w state.Write) bool { return !w.NoRoom }) {
			h.littered.Store(true)
		}
	}
	caughtUp := len(answers) == len(updates) && len(updates) < reportUpdates && h.updates.Idle()
	h.report(caughtUp, func(r *replica.Replica, now mono.Instant) {
		for _, a := range answers {
			r.Stored(now, a)
		}
	})
	return len(answers), nil
}

// startDigest hashes a slice of the store as it is now, unless the order is nil. It never waits: a store that is busy skips the round.
func (h *host) startDigest(order *wire.DigestOrder) {
	if order == nil || !h.digesting.CompareAndSwap(false, true) {
		return
	}
	open := h.store.PrepareView()
	if open == nil {
		h.digesting.Store(false)
		return
	}
	h.workers.Go(func() {
		defer h.digesting.Store(false)
		view := open()
		defer view.Close()
		digest, next, err := state.Digest(view, string(order.From), comparison.SliceBytes)
		if err != nil { // The scrub will meet the damage too, and mends it while the server goes on voting.
			h.Log.Warn("cannot hash the state", "error", err)
			return
		}
		h.post(func(r *replica.Replica, now mono.Instant) { r.Digested(now, digest, next) })
	})
}

func (h *host) startQueries(queries []replica.Query) {
	for _, q := range queries {
		if q.Call.GetGetMeta() != nil {
			h.queries.Put(q)
		} else {
			h.lists.Put(q)
		}
	}
}

// query answers reads from the store, and reports them to the loop in small batches. A call is admitted before the size of its answer is known, so the
// answers to all open calls could take gigabytes. This way a worker stops reading once maxEvents batches are waiting.
func (h *host) query(queries []replica.Query) error {
	for len(queries) > 0 {
		var answers []*pb.Answer
		for size, began := 0, time.Now(); len(answers) < len(queries) && size < reportBytes && time.Since(began) < reportEvery; {
			answer, err := h.read(queries[len(answers)])
			if err != nil {
				return err
			}
			answers = append(answers, answer)
			size += replica.Reply{Answer: answer}.Size()
		}
		asked := queries[:len(answers)]
		queries = queries[len(answers):]
		h.report(len(queries) == 0, func(r *replica.Replica, now mono.Instant) {
			for i, q := range asked {
				h.unreported.add(q.Via, -replica.Reply{Answer: answers[i]}.Size())
				r.Queried(now, q.Ticket, answers[i])
			}
		})
	}
	return nil
}

// read answers one query. It refuses a large value without fetching it in two cases. The first is a relayed read whose answer spareLink would only
// turn away: a relay cannot charge its caller for the fetch, so one caller could keep hundreds queued through each follower, and the store would seem
// to have stalled. The second is a unary caller that already has many answers unsent: hundreds of its reads are admitted before the size of any is
// known, and all would be sent late.
func (h *host) read(q replica.Query) (*pb.Answer, error) {
	var unary *callers.Tab
	if q.Unary != 0 {
		unary = h.front.Tab(q.Unary)
	}
	from, noRoom := h.store.Paged(pageTime), h.noRoomFor(q, unary)
	if noRoom != nil {
		from = h.store.Small(LargeAnswer)
	}
	answer, err := state.Query(from, q.Call)
	if errors.Is(err, store.ErrTooLarge) {
		answer, err = noRoom.Answer(), nil
	} else if errors.Is(err, store.ErrBusy) {
		answer, err = pb.Refuse(pb.Reason_OVERLOADED, "%v", store.ErrBusy).After(Policy.RetryHint()).Answer(), nil
	}
	size := replica.Reply{Answer: answer}.Size()
	if size > LargeAnswer && q.Via != 0 {
		if refusal := h.noRoomAtRelay(q); refusal != nil { // The size of a list is known only now.
			answer = refusal.Answer()
			size = replica.Reply{Answer: answer}.Size()
		} else {
			h.unreported.serve(q)
		}
	}
	h.unreported.add(q.Via, size)
	if unary != nil && size > LargeAnswer {
		unary.Fetched(size)
	}
	return answer, err
}

// noRoomFor returns the refusal that a relayed or unary read of one value would get if the value were large, or nil if there is room.
func (h *host) noRoomFor(q replica.Query, unary *callers.Tab) *pb.Refusal {
	switch {
	case q.Call.GetGetMeta() == nil:
		return nil
	case unary != nil:
		conn := unary.Conn()
		return Policy.AtUnaryRead(q.Call.Kind(), conn.Unsent()+Policy.Crowding(conn.AllUnsent()))
	case q.Via == 0:
		return nil
	}
	return h.noRoomAtRelay(q)
}

// fetch reads entries from the log for a follower that is behind.
func (h *host) fetch(from uint64) {
	entries, err := h.log.Read(from, fetchBytes)
	if err != nil && !errors.Is(err, raftlog.ErrTrimmed) {
		h.fail("read the log", err)
		return
	}
	h.post(func(r *replica.Replica, _ mono.Instant) { r.Fetched(from, entries) })
}

// tidy trims the log. Once this server votes in a cluster that holds all of the data that it had set aside, tidy deletes that too. It runs more often
// while the log is growing fast, since a second of large values would fill a small disk.
func (h *host) tidy() {
	tidiedAt, left := time.Now(), h.log.Size()
	h.while(func() bool { return h.await(h.tidyDue) }, "tidy the directory", func() error {
		if time.Since(tidiedAt) < choreEvery && h.log.Size()-left < h.disk.Shares().KeptLog/4 {
			return nil
		}
		err := h.trim()
		if d := h.Status.Load().Description; err == nil && d.Server.Role == pb.Voter && !d.Configuration.Joint {
			err = h.dir.DropAsides()
		}
		tidiedAt, left = time.Now(), h.log.Size()
		return err
	})
}

func (h *host) surveyAsides() {
	for delay.Sleep(h.ctx, choreEvery) {
		h.dir.SurveyAgain()
	}
}

// list reads pages from the store, and pays for each from the budget. It waits only briefly for the budget, or the store would seem to have stalled.
func (h *host) list(queries []replica.Query) error {
	for i := range queries {
		began := time.Now()
		if err := h.query(queries[i : i+1]); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(h.ctx, 2*pageTime)
		_ = h.Budget.Wait(ctx, h, budget.Bulk, budget.Cost{Time: min(time.Since(began), pageTime)})
		cancel()
	}
	return nil
}
