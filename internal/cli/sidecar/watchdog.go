package sidecar

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"tenure/client"
	"tenure/internal/network/certs"
)

const (
	// feedEvery is how often the keeper tells the watchdog of a later deadline. That is often enough: a lease that is still held has
	// DemoteTime left before Stop is due, and DemoteTime is longer than this.
	feedEvery = 100 * time.Millisecond
	// MinHookTime is the least DemoteTime or StopTime.
	MinHookTime = 2 * feedEvery
	// Stop waits this long for a promotion to be killed. If that takes longer, it is followed by demotions.
	abortTime = 50 * time.Millisecond
)

// A charge is the first line of JSON that the keeper sends to a watch, which is the watchdog's work for one lease. Orders follow it.
type charge struct {
	Database replica
	order
	// Promoter is the id of the promoter whose report the watchdog has been given, and Brand is the brand of its processes.
	Promoter int
	Brand    string
	// DoubtUntil is the keeper's, from before this promotion.
	DoubtUntil client.Instant
	// Intent is the revision of the keeper's intent, if it has one.
	Intent uint64
	// Certs are those that the keeper has in use, if it has any.
	Certs *certs.Copy
}

type order struct {
	// StopAt, if set, is a later time for the stop hook.
	StopAt client.Instant
	// Will comes with every StopAt, since the servers may have changed.
	Will client.Will
	// Pids come with it too, and are what the pids hook has last printed.
	Pids []int
	// PidsAreFinal means that no promotion can have put another process in their place.
	PidsAreFinal bool
	// Demoted means that the database does not lead, but that a promotion may yet take effect. So it is kept down, and not stopped.
	Demoted bool
	// Dismissed means that the database does not lead, and that the watch has nothing more to do.
	Dismissed bool
}

// watch guards one lease, in the watchdog's process. Unless it is dismissed first, it stops the database when StopAt comes or its input
// ends. It then keeps the database down, and its lease renewed, for as long as a promotion may still take effect. After that it releases
// the lease, if `tenure hold` is dead. It writes a line to the keeper when it is ready, and another if it begins to stop the database.
func (s *watchShares) watch(input io.Reader, report io.ReadCloser, keeper io.Writer) error {
	var c charge
	lines := json.NewDecoder(input)
	if err := lines.Decode(&c); err != nil {
		return errors.Join(fmt.Errorf("read the watchdog's charge: %w", err), report.Close())
	}
	life, end := context.WithCancel(context.Background())
	defer end()
	db := c.Database
	db.host, db.demotions, db.named, db.ousted = s.host, newDemotions(), new(named), life.Done()
	defer db.takeWatchPost()()
	promotion := driversPromotion()
	if !db.Driven {
		promotion = followPromotion(c.Promoter, c.Brand, report, db.PromoteTime)
	}
	defer promotion.close()
	orders := readOrders(lines, input, func() { time.AfterFunc(db.StopTime, end) }) // A hook that is under way is left its time.
	defer orders.enough()
	untiePromotion, err := db.tiePromotion(c.Promoter)
	if err != nil {
		return err
	}
	defer untiePromotion()
	setFuse, endFuse, err := db.armFuse(c.order)
	if err != nil {
		return err
	}
	due, cancelAlarm := s.setAlarm(c.StopAt)
	fmt.Fprintln(keeper)
	c.Will.Prepare()
	security := s.followCerts(c.Certs)

	latest, keeperDead := orders.follow(c.order, due, &db.named.family, setFuse)
	endFuse(latest)
	cancelAlarm()
	runtime.Gosched() // Other watches may be due too, and their fuses' timers would kill this process if they waited for our hooks.
	if latest.Dismissed {
		return nil
	}
	db.named.set(latest.Pids)
	if !latest.PidsAreFinal {
		db.named.restartsUntil.Store(int64(max(c.DoubtUntil, client.Now().Add(db.PromoteTime))))
	}
	fmt.Fprintln(keeper)      // The keeper may be alive, and have a renewal that we did not hear of in time.
	defer db.demotions.look() // Which clears away what is left of strays that have ended.
	if !latest.Demoted {
		go db.log().Error("stopping the database: tenure hold has died, or has not demoted it in time") // Logging an error can wait for the log, and the stop must not.
	}
	promotion.abort(abortTime)
	// The rule of reign.stepDown: the last demotion begins when no promotion can take effect any more.
	stopSuffices := func() bool { return db.StopIsFinal && promotion.hookHasEnded() && client.Now() >= c.DoubtUntil }
	safe := func() bool { return stopSuffices() || promotion.settled(c.DoubtUntil) }
	leftovers := stopSuffices() && promotion.hasLeftovers()
	last := safe() && !latest.Demoted && !leftovers
	// The lease has time for only one stop, so any process that could undo that stop is killed first. Finding them may take too long, so a
	// second stop follows.
	if leftovers {
		promotion.doom().await(abortTime)
	}
	var stopped atomic.Bool
	latest.Will.TLS = security
	executor := executor{db, latest.Will}
	if !last {
		go executor.renewUntil(life, func() bool { return stopped.Load() && safe() })
	}
	if !latest.Demoted {
		db.stopOrDemote(func() bool { return (!db.StopIsFinal || promotion.settled(c.DoubtUntil)) && db.isGone() })
	}
	stopped.Store(true)
	for !last {
		last = safe()
		if db.Driven || last && stopSuffices() {
			db.finalStop(promotion)
		} else {
			db.under(0).keepDown()
		}
		if !last && orders.relieved(db, promotion, c.DoubtUntil) {
			return nil
		}
	}
	if c.Intent != 0 {
		executor.withdraw(life, c.Intent)
	}
	// The database does not lead, and nothing that was begun can make it. But a keeper that is only frozen may
	// thaw, find the lease renewed, and promote it again.
	if !keeperDead {
		return nil
	}
	if err := executor.release(); err != nil {
		return fmt.Errorf("release shard %s, whose lease will run out instead: %w", db.Shard, err)
	}
	db.log().Info("released the lease")
	return nil
}

// tiePromotion has the promotion aborted when the watch ends or the watchdog dies, if there is a pids hook. Killing the database would not
// be enough: it may be restarted, and a promotion that went on would make it lead. What a successful promotion has left running is spared
// once the watchdog's work is done.
func (db replica) tiePromotion(promoter int) (untie func(), err error) {
	if db.Pids == "" {
		return func() {}, nil
	}
	return abortWithUs(promoter)
}

// armFuse has the kernel kill the database if the watchdog fails to, provided that there is a pids hook or a driver. Each order sets the
// fuse, and the last ends it.
func (db replica) armFuse(first order) (set func(order) error, end func(order), err error) {
	if !db.hasPids() {
		return func(order) error { return nil }, func(order) {}, nil
	}
	f, err := newFuse()
	if err != nil {
		return nil, nil, err
	}
	// The fuse is due after a watchdog that runs has acted, and before the lease can end.
	kin := &db.named.family
	set = func(o order) error {
		db.named.set(o.Pids)
		kin.refresh(false)
		needed := kin.those(func(r *relative) bool { return r.named && !r.worker })
		return f.set(idsOf(needed), idsOf(kin.all()), o.StopAt.Add(db.StopTime/2))
	}
	end = func(last order) {
		var doomed []instance
		if !last.Dismissed && !last.Demoted {
			doomed = kin.halt()
			f.blow() // If we left this to the stop hook, the fuse's timer would kill us while we still had work to do.
		}
		f.discard()
		doom(doomed) // Some may not have been tied.
	}
	if err := set(first); err != nil {
		f.discard()
		return nil, nil, err
	}
	return set, end, nil
}

// orders are those on a watch's input.
type orders struct {
	next             chan order
	dismissed, ended event
	// enough has any more orders dropped, so that a dismissal is seen behind them.
	enough func()
}

func readOrders(lines *json.Decoder, input io.Reader, onDismissal func()) orders {
	wanted, enough := context.WithCancel(context.Background())
	s := orders{make(chan order), make(event), make(event), enough}
	go func() {
		defer close(s.ended)
		for o := (order{}); lines.Decode(&o) == nil; o = (order{}) {
			if o.Dismissed && !s.dismissed.happened() {
				close(s.dismissed)
				onDismissal()
			}
			o.Will.Prepare()
			select {
			case s.next <- o:
			case <-wanted.Done():
			}
		}
		_, _ = io.Copy(io.Discard, input) // A garbled order must not pass for the keeper's death.
	}()
	return s
}

// follow obeys orders, and returns the last one once that tells of a demotion or a dismissal, its StopAt has come, or the input has ended.
// The input ends only when the keeper's process does, since that alone has the socket, and closes it only after we have. An order for which
// the fuse cannot be set is ignored, so the StopAt of the one before still applies. Between orders it ties the processes that the database has started.
func (s orders) follow(latest order, due *alarm, kin *family, setFuse func(order) error) (_ order, ended bool) {
	defer s.enough()
	for !latest.Dismissed && !latest.Demoted && client.Now() < latest.StopAt {
		interval := checkEvery // Most databases have one process, and a machine may have hundreds of those.
		if len(kin.all()) > 1 {
			interval = feedEvery
		}
		select {
		case <-time.After(onTheBeat(interval)):
			_ = setFuse(latest) // The processes that it needs are tied already.
		case o := <-s.next:
			o.StopAt = max(o.StopAt, latest.StopAt)
			if o.Dismissed || o.Demoted || setFuse(o) == nil {
				latest = o
				due.at.Store(int64(o.StopAt))
			}
		case <-s.ended:
			return latest, true
		case <-due.rung:
			return latest, false
		}
	}
	return latest, false
}

// relieved waits until the next demotion is due, and reports whether somebody else now looks after the database. That is the keeper if it
// has thawed, or the next `tenure hold` if the keeper has died. The next hold must first accept the doubt, or it might exit at once.
//
// We do not hand over in two cases. The next hold knows nothing of our promotion's processes, and waits for them before it registers. And
// it only demotes, so it would not run a stop that is to be final.
func (s orders) relieved(db replica, p *promotion, doubtUntil client.Instant) bool {
	if s.dismissed.await(checkEvery) {
		return true
	}
	return s.ended.happened() && (p.over.happened() || p.succeeded()) && !(db.StopIsFinal && p.hookHasEnded()) && db.handOver(max(doubtUntil, p.deadline))
}

// A watchdog is the keeper's end of a watch.
type watchdog struct {
	db     replica
	socket *net.UnixConn
	next   func() order
	// began is before the promotion. Until that has ended, no processes are final.
	began client.Instant

	ready, stopping, exited event
}

// startWatchdog returns once the watchdog is watching, with the database tied to its fuse, and keeps it told of the lease's deadline.
// It is given the keeper's part of the charge.
func (db replica) startWatchdog(process *watchdogProcess, node *client.Node, lease *client.Lease, p *promoter, c charge) (*watchdog, error) {
	socket, err := process.beginWatch(p.files())
	p.lifeline.Close() // It may be nil.
	if err != nil {
		return nil, fmt.Errorf("start the watchdog: %w", err)
	}
	dog := &watchdog{db: db, began: client.Now(), socket: socket, ready: make(event), stopping: make(event), exited: make(event)}
	go dog.listen()
	// The clock is read first, so a pause between the two readings makes the time early, never late.
	stopAt := func() client.Instant { return client.Now().Add(lease.Remaining() - db.StopTime) }
	dog.next = func() order {
		will := node.Will()
		will.Margin = 0             // The watchdog releases only once the database has stopped, so it need not wait for a margin.
		final := dog.pidsAreFinal() // This is read first, since it holds of any later processes too.
		return order{StopAt: stopAt(), Will: will, Pids: db.named.get(), PidsAreFinal: final}
	}
	c.Database, c.order, c.Promoter, c.Brand = db, dog.next(), p.pid, p.brandValue
	dog.tell(c)
	go func() {
		for told := c.order; !dog.exited.happened(); awaitFeeding() {
			if stopAt() > told.StopAt.Add(lookEvery) || !slices.Equal(db.named.get(), told.Pids) || dog.pidsAreFinal() != told.PidsAreFinal {
				told = dog.next()
				dog.tell(told)
			}
		}
	}()
	select {
	case <-dog.ready:
		return dog, nil
	case <-dog.exited:
		dog.dismiss()
		return nil, errWatchdog
	case <-lease.Context().Done():
		dog.dismiss()
		return nil, lease.Err()
	}
}

func (w *watchdog) pidsAreFinal() bool {
	return w.db.named.restartsUntil.Load() > int64(w.began) && w.db.named.areFinal()
}

// onTheBeat shortens a wait to end at a multiple of feedEvery, so that the process wakes once for all of its shards.
func onTheBeat(d time.Duration) time.Duration {
	return d - time.Duration(client.Now().Add(d))%min(d, feedEvery)
}

func awaitFeeding() { time.Sleep(onTheBeat(feedEvery)) }

// listen reads the watch's two announcements, one byte each: that it is ready, and that it is stopping the database.
func (w *watchdog) listen() {
	defer close(w.exited)
	defer w.socket.Close()
	for _, announced := range []event{w.ready, w.stopping} {
		if _, err := w.socket.Read(make([]byte, 1)); err != nil {
			return
		}
		close(announced)
	}
	_, _ = io.Copy(io.Discard, w.socket) // However it ends, the watch is over.
}

// tell fails only if the watch is over. It waits only for a watchdog that is frozen, which is soon killed.
func (w *watchdog) tell(message any) { _ = json.NewEncoder(w.socket).Encode(message) }

// standGuard tells the watch that the database has been demoted, but that a promotion is still in doubt.
func (w *watchdog) standGuard() {
	o := w.next()
	o.Demoted = true
	w.tell(o)
}

// dismiss returns once the watch is over, and any hook that it has left running is known as a stray.
func (w *watchdog) dismiss() {
	w.tell(order{Dismissed: true})
	<-w.exited
	if w.stopping.happened() {
		w.db.findStrayHooks()
	}
}
