package sidecar

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"tenure/client"
	"tenure/internal/core/mono"
	"tenure/internal/database"
)

// An outcome is how a promotion ended. The zero value is that nobody knows.
type outcome struct {
	// Answered means that the hook ended by itself, or never began. If it did not, it may have handed work to a
	// process that is none of ours, and that work may take effect at any time until the promotion's deadline.
	Answered bool
	// Error is empty if an answer was success.
	Error string
}

// A farewell is the promoter's last message, after the outcome. It shows that the promoter has seen the promotion to its end, and was
// neither killed nor lost sight of it.
type farewell struct{}

// Promote is the promoter's process. It runs the promote hook for the database that its input names, aborts
// that if its input or ctx ends, and writes the outcome to each report.
//
// It exists to be the ancestor of the promotion and of nothing else. The kernel gives it every orphan, so no
// process gets away by a new group, a new session or a double fork, and it knows for certain when the last has
// gone. It returns only when none of them can promote the database any more.
func Promote(ctx context.Context, input io.Reader, reports ...io.Writer) {
	report := func(message any) {
		for _, to := range reports {
			_ = json.NewEncoder(to).Encode(message) // Its reader may have died.
		}
	}
	inSight := true
	defer func() {
		if inSight {
			report(farewell{})
		}
	}()
	watchdogDied := make(chan os.Signal, 1)
	signal.Notify(watchdogDied, watchdogsDeath)
	defer signal.Stop(watchdogDied)
	db, hook, err := begin(ctx, input)
	if err != nil {
		report(outcome{Answered: true, Error: err.Error()})
		return
	}
	succeeded, untie := tieHook(hook, db.Pids != "")
	defer untie()
	leavePost, _ := takePost(db.mark(Promoter), nil) // See awaitPromotions.
	defer leavePost()
	exited, childless := reap(hook)
	ended := awaitHook(ctx, input, exited)
	if ended.Error == "" {
		succeeded()
		report(ended)
		leavePost()
		// What it has left running may be the database, and so must live. But it may also be the rest of the promotion, and so
		// must die when the fuse kills the database: there may be nobody left to demote that, once it has been restarted.
		select {
		case <-childless:
			return
		case <-time.After(db.PromoteTime): // Counted as a promotion's deadline is.
			return
		case <-watchdogDied:
			inSight = false // What we kill may have handed work on, and its end then proves nothing.
		}
	} else {
		_ = syscall.Kill(-hook, syscall.SIGKILL) // It may have ended.
		killDescendants(os.Getpid())
		report(ended) // Only now that it can hand nothing on, since the deadline counts from here.
	}
	for {
		killDescendants(os.Getpid())
		select {
		case <-childless:
			return
		case <-time.After(lookEvery):
		}
	}
}

// watchdogsDeath is what the kernel sends the promoter if a watchdog that has a fuse dies with its work undone.
const watchdogsDeath = syscall.SIGUSR1

func begin(ctx context.Context, input io.Reader) (db replica, hook int, err error) {
	order, err := awaitOrder(ctx, input)
	if db = order.replica; err != nil {
		return db, 0, err
	}
	if err := adoptOrphans(); err != nil {
		return db, 0, fmt.Errorf("become a subreaper: %w", err)
	}
	cmd := db.shell(db.Promote, order.Env...)
	cmd.Stdout = os.Stderr
	cmd.Stderr = os.Stderr
	if err := cmd.Start(); err != nil {
		return db, 0, err
	}
	return db, cmd.Process.Pid, nil
}

// A promoteOrder is the promoter's input.
type promoteOrder struct {
	replica
	Env []string
}

// awaitOrder ends with ctx. A frozen keeper gives no order, and its watchdog renews the lease until we have gone.
func awaitOrder(ctx context.Context, input io.Reader) (promoteOrder, error) {
	var order promoteOrder
	decoded := make(chan error, 1)
	go func() { decoded <- json.NewDecoder(input).Decode(&order) }()
	select {
	case err := <-decoded:
		return order, cmp.Or(err, ctx.Err())
	case <-ctx.Done():
		return promoteOrder{}, ctx.Err()
	}
}

// lifelineFD is the promoter's end of the lifeline, a pipe whose other end only the watchdog has. Nothing is ever written to it.
const lifelineFD = 4

// tieHook has the kernel kill the hook's process group if we die, in case the keeper and the watchdog die with us. Where the
// watchdog has a fuse, its death does that too: we may be frozen beyond any signal's reach, and thaw no sooner than the hook.
//
// When the hook succeeds, the tie to the watchdog is ended, since a watchdog also exits in good order. If the database has no fuse either,
// both ties are ended.
func tieHook(hook int, toWatchdog bool) (succeeded, untie func()) {
	f, err := newFuse()
	if err != nil {
		return func() {}, func() {} // Only Linux has one.
	}
	_ = f.set([]int{-hook}, nil, mono.Never) // If this fails, the hook's processes can still be found by their brand.
	if !toWatchdog {
		return f.defuse, f.defuse
	}
	return killAtClose(lifelineFD, -hook), f.defuse
}

func awaitHook(ctx context.Context, input io.Reader, exited <-chan syscall.WaitStatus) outcome {
	abandoned := make(chan struct{})
	go func() {
		_, _ = io.Copy(io.Discard, input) // However it ends, nobody is waiting for us.
		close(abandoned)
	}()
	var status syscall.WaitStatus
	select {
	case status = <-exited:
	case <-ctx.Done():
		return outcome{Error: "aborted"}
	case <-abandoned:
		return outcome{Error: "abandoned"}
	}
	switch {
	case status.Signaled():
		return outcome{Error: fmt.Sprint("signal: ", status.Signal())}
	case status.ExitStatus() != 0:
		return outcome{Answered: !meansCutShort(status.ExitStatus()), Error: fmt.Sprint("exit status ", status.ExitStatus())}
	}
	return outcome{Answered: true}
}

// meansCutShort reports whether an exit code says that a command did not see its work to the end. A shell adds 128 to the signal that has
// killed its command, ssh gives 255 for a lost connection, and timeout gives 124.
func meansCutShort(code int) bool { return code > 128 || code == 124 }

// reap waits for this process's children, the adopted ones too. It sends the status of the child with the pid on exited, and closes
// childless when none is left.
func reap(pid int) (exited chan syscall.WaitStatus, childless chan struct{}) {
	exited = make(chan syscall.WaitStatus, 1)
	childless = make(chan struct{})
	go func() {
		defer close(childless)
		for {
			var status syscall.WaitStatus
			child, err := syscall.Wait4(-1, &status, 0, nil)
			switch {
			case err == syscall.ECHILD:
				return
			case child == pid:
				exited <- status
				pid = 0 // The number is free for another.
			}
		}
	}()
	return exited, childless
}

// A promotion is what the keeper or the watchdog knows of a promoter, from its reports. Each of the two has its own, so either can see the
// promotion to its end.
type promotion struct {
	pid int
	// These are set before reported is closed. The deadline is when what is out of sight can no longer take effect. It counts from
	// the hook's end and not its start: one that was paused, or whose promoter was, may have handed work on at the last moment.
	outcome  outcome
	deadline client.Instant
	reported event
	exited   event // The promoter has exited, so its id may now be another process's.
	over     event
	// These are set before over is closed. orphaned means that the promoter has died, and swept that everything with its brand has since
	// been killed.
	orphaned, swept bool
	brand           *brand // It may be nil.
	doomed          event  // Nil until doom is called.
}

// followPromotion is called before the hook begins. If the promoter dies, it does the killing that was left undone, provided that
// the promotion has a brand.
func followPromotion(pid int, brandValue string, report io.ReadCloser, promoteTime time.Duration) *promotion {
	p := &promotion{pid: pid, reported: make(event), exited: make(event), over: make(event)}
	p.brand = brandOf(pid, brandValue)
	go func() {
		defer report.Close()
		lines := json.NewDecoder(report)
		if lines.Decode(&p.outcome) != nil {
			p.outcome = outcome{Error: "the promoter has died"}
		}
		p.deadline = client.Now().Add(promoteTime)
		close(p.reported)
		p.orphaned = lines.Decode(&farewell{}) != nil
		close(p.exited)
		if p.orphaned && !p.succeeded() && p.brand != nil {
			p.brand.killAll()
			p.swept = true
		}
		close(p.over)
	}()
	return p
}

// driversPromotion has no process, and so nothing that could outlast it. It counts as a success until its outcome is changed.
func driversPromotion() *promotion {
	past := make(event)
	close(past)
	return &promotion{outcome: outcome{Answered: true}, reported: past, exited: past, over: past}
}

// close lets go of the brand once the promotion is over.
func (p *promotion) close() {
	go func() {
		<-p.over
		p.brand.close()
	}()
}

func (p *promotion) answered() bool  { return p.reported.happened() && p.outcome.Answered }
func (p *promotion) succeeded() bool { return p.answered() && p.outcome.Error == "" }

// outOfSight reports whether the promotion may have handed on work that goes on even when all of its own processes have ended.
func (p *promotion) outOfSight() bool { return !p.answered() || p.over.happened() && p.orphaned }

// hookHasEnded reports whether the hook itself has ended, so that all that is left of the promotion is what it has meant to leave, or has
// handed on. Use it only with StopIsFinal, since only then is the brand indelible.
func (p *promotion) hookHasEnded() bool {
	return p.succeeded() || p.over.happened() && (!p.orphaned || p.swept)
}

// hasLeftovers reports whether a hook that has succeeded may have left a process running.
func (p *promotion) hasLeftovers() bool { return p.succeeded() && (!p.over.happened() || p.orphaned) }

// finalStop stops the database once hookHasEnded is true. What the hook has left is killed first, since it may be the rest of the
// promotion.
func (db replica) finalStop(p *promotion) {
	if p.hasLeftovers() && p.brand != nil {
		<-p.doom()
	}
	db.stopTelling(func() {}, func() bool { return false }) // The database's death cancels nothing that was handed on.
}

// doom begins to kill what the hook has left, unless that has begun.
func (p *promotion) doom() (doomed event) {
	if p.doomed == nil {
		p.doomed = make(event)
		go func() {
			defer close(p.doomed)
			if p.brand != nil {
				p.brand.doomAll()
			}
		}()
	}
	return p.doomed
}

// settled reports whether a demotion that begins now is the last word. doubtUntil is when the promotions of earlier reigns can no longer
// take effect.
func (p *promotion) settled(doubtUntil client.Instant) bool {
	now := client.Now()
	return now >= doubtUntil && p.over.happened() && (now >= p.deadline || !p.outOfSight())
}

// abort has the promotion killed unless it has succeeded, and waits a while for that to be done.
func (p *promotion) abort(patience time.Duration) {
	if !p.exited.happened() {
		_ = syscall.Kill(p.pid, syscall.SIGTERM) // It may have just ended.
		_ = syscall.Kill(p.pid, syscall.SIGCONT) // It may be frozen.
	}
	if !p.succeeded() {
		p.over.await(patience)
	}
}

// An event is a channel that is closed when it happens.
type event chan struct{}

func (e event) happened() bool {
	select {
	case <-e:
		return true
	default:
		return false
	}
}

func (e event) await(patience time.Duration) bool {
	select {
	case <-e:
	case <-time.After(patience):
	}
	return e.happened()
}

// A promoter is a promotion that has been made ready, with the means to begin it.
type promoter struct {
	*promotion
	db         replica
	brandValue string
	input      io.WriteCloser
	// These are for the watchdog.
	secondReport, lifeline *os.File
}

func (db replica) startPromoter() (*promoter, error) {
	if db.Driven {
		return &promoter{promotion: driversPromotion(), db: db}, nil
	}
	output, err := db.host.scribe(db.Shard + " promote")
	if err != nil {
		return nil, err
	}
	defer output.Close()
	report, theirFirst, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer theirFirst.Close()
	secondReport, theirSecond, err := os.Pipe()
	if err != nil {
		report.Close()
		return nil, err
	}
	defer theirSecond.Close()
	theirLifeline, lifeline, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, report.Close(), secondReport.Close())
	}
	defer theirLifeline.Close()

	cmd := db.host.command(Promoter)
	cmd.Stdout = theirFirst
	cmd.Stderr = output
	cmd.ExtraFiles = []*os.File{theirSecond, theirLifeline}
	input, err := cmd.StdinPipe()
	var brand string
	if err == nil {
		brand, err = startBranded(cmd, db.StopIsFinal) // With StopIsFinal no intent makes the next holder wait, so no process may escape the brand.
	}
	if err != nil {
		return nil, errors.Join(err, report.Close(), secondReport.Close(), lifeline.Close())
	}
	go cmd.Wait()
	return &promoter{promotion: followPromotion(cmd.Process.Pid, brand, report, db.PromoteTime), db: db, brandValue: brand, input: input, secondReport: secondReport, lifeline: lifeline}, nil
}

// promote runs the promotion, and waits for its outcome. Only the end of ctx or of PromoteTime cuts that short, and an operator cannot:
// killing a client such as ssh does not take back what it has asked for.
func (p *promoter) promote(ctx context.Context, order database.Promotion) error {
	ctx, cancel := context.WithTimeoutCause(ctx, p.db.PromoteTime, fmt.Errorf("the promotion has taken %v", p.db.PromoteTime))
	defer cancel()
	restartsUntil := p.db.named.allowRestarts()
	err := p.db.database(hooks{promoter: p}).Promote(ctx, order)
	if p.answered() {
		restartsUntil(client.Now())
	} else {
		restartsUntil(client.Now().Add(p.db.PromoteTime))
	}
	if err == nil || ctx.Err() == nil {
		return p.db.blame("promote", err)
	}
	if p.db.Driven {
		p.outcome.Answered = false // The database may still be at it.
	}
	return context.Cause(ctx)
}

// run has the promoter begin the hook.
func (p *promoter) run(ctx context.Context, order promoteOrder) error {
	_ = json.NewEncoder(p.input).Encode(order) // If it has died, its report says so.
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-p.reported:
	}
	if p.outcome.Error != "" {
		return errors.New(p.outcome.Error)
	}
	return nil
}

// files are those that the watchdog needs.
func (p *promoter) files() []*os.File {
	if p.db.Driven {
		return nil
	}
	return []*os.File{p.secondReport, p.lifeline}
}

func (p *promoter) close() {
	if p.db.Driven {
		return
	}
	p.input.Close()
	p.secondReport.Close()
	p.lifeline.Close()
	p.promotion.close()
}
