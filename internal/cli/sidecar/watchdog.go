package sidecar

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"tenure/client"
	"tenure/internal/certs"
)

const (
	// A lease that is still held has DemoteTime left before Stop is due, and that is longer than this.
	feedEvery = 100 * time.Millisecond
	// MinHookTime is the least DemoteTime or StopTime.
	MinHookTime = 2 * feedEvery
	// The watchdog polls the lease's clock, because timers stand still while the machine is suspended.
	watchEvery = 10 * time.Millisecond
	// Stop waits this long for a promotion to be killed. If that takes longer, it is followed by demotions.
	abortTime = 50 * time.Millisecond
)

// A charge is the first line of JSON on the watchdog's input. Orders follow.
type charge struct {
	Database database
	order
	// Promoter is the id of the process whose report the watchdog has been given, and Brand is what that passes on.
	Promoter int
	Brand    string
	// DoubtUntil is the keeper's, from before this promotion.
	DoubtUntil client.Instant
	// Intent is the revision of the keeper's, if it has one.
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
	// Demoted means that the database does not lead, but that a promotion may yet take effect. So it is kept down, and not stopped.
	Demoted bool
	// Dismissed means that it does not lead, and that the rest is somebody else's business.
	Dismissed bool
}

// Watch is the watchdog's process. Unless it is dismissed first, it stops the database when its time
// comes or its input ends, and then keeps it down, and its lease renewed, for as long as a promotion may still take effect. After that
// it releases the lease, if `tenure hold` is dead. It writes a line when it is ready, and another if it begins to stop.
func Watch(host Host, input io.Reader, report io.ReadCloser, keeper io.Writer) error {
	var c charge
	lines := json.NewDecoder(input)
	if err := lines.Decode(&c); err != nil {
		return fmt.Errorf("read the watchdog's charge: %w", err)
	}
	db := c.Database
	db.host = host
	db.demotions = newDemotions()
	promotion := followPromotion(c.Promoter, c.Brand, report, db.PromoteTime)
	orders := readOrders(lines, input)
	sparePromotion, err := db.tiePromotion(c.Promoter)
	if err != nil {
		return err
	}
	defer sparePromotion()
	setFuse, endFuse, err := db.armFuse(c.order)
	if err != nil {
		return err
	}
	fmt.Fprintln(keeper)
	c.Will.Prepare()
	security, stopFollowing := c.followCerts()
	defer stopFollowing()

	latest, keeperDead := orders.follow(c.order, setFuse)
	endFuse(latest)
	db.named = new(named)
	db.named.set(latest.Pids)
	if latest.Dismissed {
		return nil
	}
	fmt.Fprintln(keeper)      // It may live, and have a renewal that we did not hear of in time.
	defer db.demotions.look() // Which clears away what is left of strays that have ended.
	if !latest.Demoted {
		go db.log().Error("stopping the database: tenure hold has died, or has not demoted it in time") // An error waits for the log.
	}
	promotion.abort(abortTime)
	// The rule of keeper.stepDown: the last demotion begins when no promotion can take effect any more.
	stopSuffices := func() bool { return db.StopIsFinal && promotion.hookHasEnded() && client.Now() >= c.DoubtUntil }
	safe := func() bool { return stopSuffices() || promotion.settled(c.DoubtUntil) }
	leftovers := stopSuffices() && promotion.hasLeftovers()
	last := safe() && !latest.Demoted && !leftovers
	// The lease has time for one stop, so what could undo that is killed first. To find it may take too long, and so another follows.
	if leftovers {
		promotion.doom().await(abortTime)
	}
	var stopped atomic.Bool
	latest.Will.TLS = security
	executor := executor{db, latest.Will}
	renewing, enough := context.WithCancel(context.Background())
	defer enough()
	if !last {
		go executor.renewUntil(renewing, func() bool { return stopped.Load() && safe() })
	}
	if !latest.Demoted {
		db.stopOrDemote(func() bool { return (!db.StopIsFinal || promotion.settled(c.DoubtUntil)) && db.isGone() })
	}
	stopped.Store(true)
	for !last {
		last = safe()
		if last && stopSuffices() {
			db.finalStop(promotion)
		} else {
			db.under(0).keepDown()
		}
		if !last && orders.relieved(db, promotion, c.DoubtUntil) {
			return nil
		}
	}
	if c.Intent != 0 {
		executor.withdraw(c.Intent)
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

// followCerts keeps the last whole certificates, since the directory may be half replaced when they are needed. With none, that is read then.
func (c charge) followCerts() (_ *tls.Config, stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	if c.Certs == nil {
		return nil, stop
	}
	store, err := c.Certs.Open()
	if err != nil { // They have just expired.
		return nil, stop
	}
	go store.Follow(ctx)
	return store.ClientConfig(), stop
}

// tiePromotion has the watchdog's death end the promotion, if there is a pids hook. To kill the database is not enough: it may be
// restarted, and a promotion that went on would make it lead. What a success has left is spared once the watchdog's work is done.
func (db database) tiePromotion(promoter int) (spare func(), err error) {
	if db.Pids == "" {
		return func() {}, nil
	}
	return abortWithUs(promoter)
}

// armFuse has the kernel stand behind the watchdog, if there is a pids hook. Each order sets the fuse, and the last ends it.
func (db database) armFuse(first order) (set func(order) error, end func(order), err error) {
	if db.Pids == "" {
		return func(order) error { return nil }, func(order) {}, nil
	}
	f, err := newFuse()
	if err != nil {
		return nil, nil, err
	}
	// After a watchdog that runs has acted, and before the lease can end.
	set = func(o order) error { return f.set(o.Pids, o.StopAt.Add(db.StopTime/2)) }
	end = func(last order) {
		if last.Dismissed || last.Demoted {
			f.defuse()
		} else {
			f.blow() // To wait for the stop hook would be to have the timer kill us while we have work to do.
		}
	}
	return set, end, set(first)
}

// orders are those on the watchdog's input.
type orders chan order

func readOrders(lines *json.Decoder, input io.Reader) orders {
	s := make(orders)
	go func() {
		defer close(s)
		for o := (order{}); lines.Decode(&o) == nil; o = (order{}) {
			o.Will.Prepare()
			s <- o
		}
		_, _ = io.Copy(io.Discard, input) // A garbled order must not pass for the keeper's death.
	}()
	return s
}

// follow returns the last order once that tells of a demotion, its time has come, or the orders have ended. They end
// only with the keeper's process, which alone has the pipe, and closes it only after we have gone. An order that the fuse cannot
// follow is not followed at all, so the time of the one before comes.
func (s orders) follow(latest order, setFuse func(order) error) (_ order, ended bool) {
	for tick := time.Tick(watchEvery); !latest.Dismissed && !latest.Demoted && client.Now() < latest.StopAt; {
		select {
		case o, open := <-s:
			if !open {
				return latest, true
			}
			o.StopAt = max(o.StopAt, latest.StopAt)
			if o.Dismissed || o.Demoted || setFuse(o) == nil {
				latest = o
			}
		case <-tick:
		}
	}
	return latest, false
}

// relieved waits until the next demotion is due, and reports whether the database is somebody else's business again:
// the keeper's, if that has thawed, or its successor's, if it has died. That has to take over the doubt, or it might exit
// at once. But a successor knows nothing of our promotion's processes, and waits for them before it registers. Nor would it
// run a stop that is to be final: it only demotes.
func (s orders) relieved(db database, p *promotion, doubtUntil client.Instant) bool {
	timeout := time.After(checkEvery)
	for {
		select {
		case o, open := <-s:
			if !open {
				<-timeout
				return (p.over.happened() || p.succeeded()) && !(db.StopIsFinal && p.hookHasEnded()) && db.handOver(max(doubtUntil, p.deadline))
			}
			if o.Dismissed {
				return true
			}
		case <-timeout:
			return false
		}
	}
}

// A watchdog is the other end of Watch.
type watchdog struct {
	db      database
	input   *os.File
	process *os.Process
	next    func() order

	ready, stopping, exited event
}

// startWatchdog returns once the watchdog is watching, with the database tied to its fuse, and keeps it told of the lease's deadline.
// It is given the keeper's part of the charge.
func (db database) startWatchdog(node *client.Node, lease *client.Lease, p *promoter, c charge) (*watchdog, error) {
	dog := &watchdog{db: db, ready: make(event), stopping: make(event), exited: make(event)}
	if err := db.findPids(lease.Context()); err != nil {
		return nil, err
	}
	theirs, ours, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	dog.input = ours
	cmd := db.host.command(Watchdog)
	cmd.Args = append(cmd.Args, db.mark(Watchdog))
	cmd.Stdin = theirs
	cmd.Stdout = &announcements{dog.ready, dog.stopping}
	cmd.ExtraFiles = []*os.File{p.secondReport, p.lifeline}
	defer p.lifeline.Close()
	if err := cmd.Start(); err != nil {
		ours.Close()
		return nil, fmt.Errorf("start the watchdog: %w", err)
	}
	dog.process = cmd.Process
	go func() {
		_ = cmd.Wait() // It says for itself what went wrong.
		ours.Close()
		close(dog.exited)
	}()
	// The clock is read first, so a pause between the two readings makes the time early, never late.
	dog.next = func() order {
		will := node.Will()
		will.Margin = 0 // The watchdog releases only when it has done what that is for.
		return order{StopAt: client.Now().Add(lease.Remaining() - db.StopTime), Will: will, Pids: db.named.get()}
	}
	c.Database, c.order, c.Promoter, c.Brand = db, dog.next(), p.pid, p.brandValue
	go func() {
		// The hooks may be longer than the pipe, so this alone waits for room.
		err := json.NewEncoder(ours).Encode(c)
		for ; err == nil; err = dog.tell(dog.next()) {
			time.Sleep(feedEvery)
		}
		// One that does not read is frozen, and would stop the database at some later time of its own.
		_ = dog.process.Kill()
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

// announcements are events that happen in order, one for each byte that is written.
type announcements []event

func (a *announcements) Write(p []byte) (int, error) {
	for range min(len(p), len(*a)) {
		close((*a)[0])
		*a = (*a)[1:]
	}
	return len(p), nil
}

// tell writes a line at once, so that lines from several goroutines do not mix. It fails if the pipe is full.
// A deadline would not do: that also passes when it is we who have stood still.
func (w *watchdog) tell(message any) error {
	line, err := json.Marshal(message)
	if err != nil {
		return err
	}
	line = append(line, '\n')
	pipe, err := w.input.SyscallConn()
	if err != nil {
		return err
	}
	written := 0
	closed := pipe.Write(func(fd uintptr) (done bool) {
		written, err = syscall.Write(int(fd), line)
		return true
	})
	if written < len(line) {
		return cmp.Or(closed, err, io.ErrShortWrite)
	}
	return nil
}

// standGuard is for when the database has been demoted, and a promotion is still in doubt.
func (w *watchdog) standGuard() {
	o := w.next()
	o.Demoted = true
	_ = w.tell(o) // If it does not hear, it has ended, or stops the database in its own time.
}

// dismiss returns once the watchdog has gone, and any hook that it has left running is known as a stray.
func (w *watchdog) dismiss() {
	go w.tell(order{Dismissed: true}) // If this fails, or waits behind the charge, it has ended or is killed below.
	if !w.exited.await(w.db.StopTime) {
		_ = w.process.Kill()
		<-w.exited
	}
	if w.stopping.happened() {
		w.db.findStrayHooks()
	}
}
