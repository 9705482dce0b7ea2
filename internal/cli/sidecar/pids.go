package sidecar

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"tenure/internal/database"
)

// Each process takes two of the watchdog's descriptors.
const maxPids = 128

var errNoProcess = errors.New("none of the processes that it names is running; start the database, and give their ids as tenure hold sees them")

var errNamesNone = errors.New("it must name a process, and names 0")

var errOnlyBystanders = errors.New("it names only tenure hold itself, or what has started that")

// pids runs the pids hook, if there is one, or asks the driver. A hook's answer has at least one process, and only those that a fuse can
// kill. The caller has yet to check a driver's answer for that.
func (db replica) pids(ctx context.Context) (pids []int, err error) {
	if !db.hasPids() {
		return nil, nil
	}
	err = db.ask(ctx, db.CheckTime, func(ctx context.Context, d database.Database) (err error) {
		pids, err = d.Processes(ctx)
		return err
	})
	return pids, db.blame("pids", err)
}

// sift finds the database's processes in what the pids hook has printed.
func (db replica) sift(printed string) ([]int, error) {
	named := slices.DeleteFunc(strings.Fields(printed), db.isBystander)
	if len(named) == 0 && strings.TrimSpace(printed) != "" {
		_, unkillable := parsePids(printed)
		return nil, errors.Join(errOnlyBystanders, unkillable)
	}
	pids, err := parsePids(strings.Join(named, " "))
	if i := slices.IndexFunc(named, isAncestor); i >= 0 && err == nil {
		return nil, fmt.Errorf("it names process %s, which has started tenure hold and so is never killed; name only the database, as pgrep -x does, "+
			"or if that is the database, start tenure hold from another process", named[i])
	}
	if err == nil {
		return db.running(pids)
	}
	return nil, err
}

// running is the function of that name, but it also fails if every live process has the pids hook's text in its command line. A search such
// as pgrep -f finds those whether or not the database runs. Beside other processes they are kept, in case they are part of the database.
func (db replica) running(pids []int) ([]int, error) {
	alive, err := running(pids)
	lacksHook := func(pid int) bool { return !strings.Contains(readProc(strconv.Itoa(pid), "cmdline"), db.Pids) }
	if err == nil && !db.Driven && !slices.ContainsFunc(alive, lacksHook) {
		return nil, errOnlyBystanders
	}
	return alive, err
}

// named has the processes that the pids hook last named, oldest first.
type named struct{ all atomic.Pointer[[]instance] }

// set replaces the named processes with those that have the ids, together with the instances in all.
func (n *named) set(pids []int, all ...instance) {
	for _, pid := range pids {
		all = append(all, cmp.Or(instanceOf(pid), instance{pid: pid, began: math.MaxUint64})) // One that has ended comes last, and never runs.
	}
	slices.SortFunc(all, func(a, b instance) int { return cmp.Or(cmp.Compare(a.began, b.began), cmp.Compare(a.pid, b.pid)) })
	n.all.Store(&all)
}

func (n *named) instances() []instance { return *cmp.Or(n.all.Load(), new([]instance)) }

// get returns their ids, in order.
func (n *named) get() (pids []int) {
	for _, i := range n.instances() {
		pids = append(pids, i.pid)
	}
	slices.Sort(pids)
	return pids
}

// oldest returns the oldest of the named processes, which may have ended since.
func (n *named) oldest() instance { return cmp.Or(n.instances()...) }

// kill returns nil once they have all ended.
func (n *named) kill(ctx context.Context) error {
	all := n.instances()
	if len(all) == 0 {
		return errNamesNone
	}
	for _, i := range all {
		if i.runs() {
			_ = syscall.Kill(i.pid, syscall.SIGKILL) // It may have just ended.
		}
	}
	for _, i := range all {
		i.awaitEnd(ctx)
	}
	return ctx.Err()
}

// findPids runs the pids hook, if there is one. If that fails, the database could not be killed, and the last answer stands.
func (db replica) findPids(ctx context.Context) error { return db.updatePids(ctx, nil) }

// refreshPids is findPids for a database that leads. A driver's is monitored, so only its new workers need be looked at.
func (db replica) refreshPids(ctx context.Context) error {
	if !db.Driven {
		return db.findPids(ctx)
	}
	if known := db.named.instances(); len(known) > 1 {
		return db.updatePids(ctx, known)
	}
	return nil
}

func (db replica) updatePids(ctx context.Context, known []instance) error {
	pids, err := db.pids(ctx)
	known = slices.DeleteFunc(slices.Clone(known), func(i instance) bool { return !slices.Contains(pids, i.pid) })
	if err == nil && db.Driven {
		pids = slices.DeleteFunc(pids, func(pid int) bool { return slices.ContainsFunc(known, func(i instance) bool { return i.pid == pid }) })
		if pids, err = running(pids); errors.Is(err, errNoProcess) && len(known) > 0 {
			err = nil
		}
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	db.named.set(pids, known...)
	return nil
}

// checkFuse fails if every process that the fuse would kill has ended. A database that has been started again since is not tied to it.
func (db replica) checkFuse() error {
	if !db.hasPids() {
		return nil
	}
	_, err := db.running(db.named.get())
	return db.blame("pids", err)
}

// keepFindingPids runs the pids hook again and again during a promotion, which may restart the database long before it ends.
func (db replica) keepFindingPids(ctx context.Context) (enough func()) {
	return repeat(ctx, checkEvery, func(ctx context.Context) { _ = db.findPids(ctx) }) // It may be between two runs.
}

// isGone reports whether the database has no process left, and so cannot lead. The processes that were last named must have ended, and the
// pids hook must find no others. The hook may also fail, as when the pid file has gone with its volume. But if it has never named a
// process, that proves nothing.
func (db replica) isGone() bool {
	last := db.named.get()
	if _, err := running(last); db.Driven || len(last) == 0 || !errors.Is(err, errNoProcess) {
		return false
	}
	db.queue = nil // A lease may be running out.
	err := db.findPids(context.Background())
	var exit *exec.ExitError
	failed := errors.As(err, &exit) && exit.Exited()
	return failed || errors.Is(err, errNamesNone) || errors.Is(err, errNoProcess) || errors.Is(err, errOnlyBystanders)
}

func parsePids(printed string) (pids []int, err error) {
	words := strings.Fields(printed)
	if len(words) == 0 {
		return nil, errNamesNone
	}
	if len(words) > maxPids {
		return nil, fmt.Errorf("it must name from 1 to %d processes, and names %d", maxPids, len(words))
	}
	for _, word := range words {
		pid, err := strconv.ParseInt(word, 10, 32)
		if err != nil || pid < 1 {
			return nil, fmt.Errorf("%.20q is not the id of a process that can be killed", word)
		}
		pids = append(pids, int(pid))
	}
	return running(pids)
}

// running returns those of the processes that have not ended. It fails if that is none, or if a fuse could not kill one of them.
func running(pids []int) (alive []int, _ error) {
	for _, pid := range pids {
		if err := checkKillable(pid); err == nil {
			alive = append(alive, pid)
		} else if !errors.Is(err, syscall.ESRCH) { // One of several may have just ended.
			return nil, err
		}
	}
	if len(alive) == 0 {
		return nil, errNoProcess
	}
	return alive, nil
}
