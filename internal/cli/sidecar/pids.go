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

	"tenure/client"
	"tenure/internal/core/mono"
	"tenure/internal/database"
	"tenure/internal/process/procstat"
)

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
	named := slices.DeleteFunc(db.named.family.withoutWorkers(strings.Fields(printed)), db.isBystander)
	if len(named) == 0 && strings.TrimSpace(printed) != "" {
		_, unkillable := parsePids(printed)
		return nil, errors.Join(errOnlyBystanders, unkillable)
	}
	pids, err := parsePids(strings.Join(named, " "))
	if i := slices.IndexFunc(named, isAncestor); i >= 0 && err == nil {
		return nil, fmt.Errorf("it names process %s, which has started tenure hold and so is never killed; name only the database, as pgrep -x does, "+
			"or if that is the database, start tenure hold from another process", named[i])
	}
	if err = cmp.Or(err, checkWrapped(pids)); err == nil {
		return db.running(pids)
	}
	return nil, err
}

// checkWrapped fails if the processes are only wrappers, such as shells, around one that a fuse could not kill. That would be the database.
func checkWrapped(pids []int) error {
	var wrapped []int
	for _, pid := range pids {
		if program := programOf(strconv.Itoa(pid)); !wrappers.MatchString(program) && !shells.MatchString(program) {
			return nil
		}
		wrapped = append(wrapped, listChildren(pid, false)...)
	}
	if wrapped, err := running(wrapped); err == nil {
		return checkWrapped(wrapped)
	} else if !errors.Is(err, errNoProcess) {
		return fmt.Errorf("it names only a wrapper of the database: %w", err)
	}
	return nil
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

// named has the processes that the pids hook last named, oldest first, and their family.
type named struct {
	all    atomic.Pointer[[]instance]
	family family
	// seenAt is a client.Instant at which one of them ran. Until restartsUntil a promotion may put another process in their place, as a primary.
	seenAt, restartsUntil atomic.Int64
}

// set replaces the named processes, unless they have those ids already.
func (n *named) set(pids []int) {
	if !slices.Equal(pids, n.get()) {
		all, _ := instancesOf(pids) // One that cannot be looked at is still killed by its id.
		n.store(all)
	}
}

func (n *named) store(all []instance) {
	n.family.name(all)
	n.family.refresh(false)
	n.all.Store(&all)
}

// instancesOf returns the oldest first. One that has ended comes last, and never runs.
func instancesOf(pids []int) (all []instance, unseen error) {
	for _, pid := range pids {
		stat, err := procstat.Read(pid)
		i := instance{pid, stat.Starttime}
		if errors.Is(err, procstat.ErrEnded) {
			i.began = math.MaxUint64
		} else {
			unseen = cmp.Or(unseen, err)
		}
		all = append(all, i)
	}
	slices.SortFunc(all, func(a, b instance) int { return cmp.Or(cmp.Compare(a.began, b.began), cmp.Compare(a.pid, b.pid)) })
	return all, unseen
}

// instanceOf returns the zero instance only if the process is shown to have ended. If it cannot be looked at, it is known by its id alone.
func instanceOf(pid int) instance {
	stat, err := procstat.Read(pid)
	if errors.Is(err, procstat.ErrEnded) {
		return instance{}
	}
	return instance{pid, stat.Starttime}
}

// areFinal reports whether they were seen after the last promotion could restart the database. Otherwise their end proves nothing.
func (n *named) areFinal() bool { return n.seenAt.Load() >= n.restartsUntil.Load() }

// allowRestarts is called when a promotion begins. The function that it returns says when that can no longer take effect.
func (n *named) allowRestarts() (until func(client.Instant)) {
	before := n.restartsUntil.Swap(int64(mono.Never))
	return func(at client.Instant) { n.restartsUntil.Store(max(before, int64(at))) }
}

func (n *named) instances() []instance { return *cmp.Or(n.all.Load(), new([]instance)) }

// get returns their ids, in order.
func (n *named) get() []int { return idsOf(n.instances()) }

// oldest returns the oldest of the named processes, which may have ended since.
func (n *named) oldest() instance { return cmp.Or(n.instances()...) }

// A bereaved driver finds the processes that a server has left behind, even those that were born just before its death.
type bereaved interface{ Orphans() ([]int, error) }

// kill returns nil once no process of a driver's database can run again. It waits for their end only until ctx ends: one that is stuck on a
// disk may never end, but the kernel runs no more of its program once it has accepted the SIGKILL.
func (db replica) kill(ctx context.Context) error {
	if len(db.named.instances()) == 0 {
		return errNamesNone
	}
	doomed := map[int]bool{}
	for all, needed := db.named.family.halt(), db.named.instances(); len(needed) > 0; all = slices.Clone(needed) {
		for _, i := range doom(all) {
			doomed[i.pid] = true
			i.awaitEnd(ctx)
		}
		if spared := slices.IndexFunc(needed, func(i instance) bool { return !doomed[i.pid] && i.runs() }); spared >= 0 {
			return fmt.Errorf("process %d cannot be killed", needed[spared].pid)
		}
		driver, ok := db.driver.(bereaved)
		if !ok {
			break
		}
		orphans, err := driver.Orphans()
		if err != nil {
			return err
		}
		needed, _ = instancesOf(slices.DeleteFunc(orphans, func(pid int) bool { return doomed[pid] })) // One that cannot be looked at is killed by its id.
		needed = slices.DeleteFunc(needed, func(i instance) bool { return !i.runs() })
	}
	return nil
}

// findPids runs the pids hook, if there is one. If that fails, the database could not be killed, and the last answer stands.
func (db replica) findPids(ctx context.Context) error {
	began := client.Now()
	pids, err := db.pids(ctx)
	if err == nil && db.Driven {
		pids, err = running(pids)
	}
	all, unseen := instancesOf(pids)
	if err = cmp.Or(err, unseen); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	db.named.store(all)
	db.named.seenAt.Store(int64(began))
	return nil
}

// refreshPids is findPids for a database that leads. A driver's is monitored, so only its new workers need be looked for.
func (db replica) refreshPids(ctx context.Context) error {
	if !db.Driven {
		return db.findPids(ctx)
	}
	db.named.family.refresh(false)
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

// isGone reports whether the database has no process left, and so cannot lead. The processes that were last named must be those that the
// promotion has left, they and their descendants must have ended, and the pids hook must find no others. The hook may also fail, as when
// the pid file has gone with its volume, since a database that has been started again is no primary.
//
// It is asked only while the stop hook fails. Nothing else would end the descendants that outlive the named processes, so it kills those.
func (db replica) isGone() bool {
	if db.Driven || len(db.named.instances()) == 0 {
		return false
	}
	db.queue = nil // A lease may be running out.
	if !db.named.areFinal() {
		_ = db.findPids(context.Background()) // If it names one, that still runs. If not, nothing is known.
		return false
	}
	kin := &db.named.family
	if kin.refresh(false); slices.ContainsFunc(db.named.instances(), instance.runs) {
		return false
	}
	if slices.ContainsFunc(kin.all(), instance.runs) {
		doom(kin.halt())
		return false
	}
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
		} else if !errors.Is(err, procstat.ErrEnded) { // One of several may have just ended.
			return nil, err
		}
	}
	if len(alive) == 0 {
		return nil, errNoProcess
	}
	return alive, nil
}
