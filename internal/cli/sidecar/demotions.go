package sidecar

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"tenure/client"
)

// A process is what we can see of any on this machine, whoever owns it.
type process struct{ pid, session int }

// demotions is what one process knows of the demote and stop hooks of one database.
//
// A hook that is late is killed, but one that is stuck on a disk or has become another user's lives on. So does one whose parent was
// killed. Such a stray may demote the database at any time. If it did so after the next promotion, the node would hold a lease and not
// lead. Strays are known by their Unix sessions: each hook begins its own, and what it starts stays there, whatever user it becomes.
//
// A stray may never end, so we cannot wait for it. But it can do nothing without running, and the kernel counts how much it has run. So a
// promotion is trusted for as long as no stray has stirred, which means run, since the promotion began.
type demotions struct {
	mu      sync.Mutex
	failing map[string]bool // By hook, whether it did not succeed when it was last run.
	strays  map[int]bool    // By session.
	// watchdogs has those strays that serve other databases too, each with a test of whether it still watches this one.
	watchdogs map[int]func() bool

	// database is never a stray, though a hook may have started it.
	database *family

	runs    map[process]uint64 // How much each of their processes had run when we last looked.
	stirred client.Instant     // When that was last seen to change.
}

func newDemotions() *demotions {
	return &demotions{failing: map[string]bool{}, strays: map[int]bool{}, watchdogs: map[int]func() bool{}, database: new(family)}
}

func (d *demotions) record(hook string, result error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failing[hook] = result != nil
}

func (d *demotions) addStrays(sessions ...int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, session := range sessions {
		d.strays[session] = true
	}
}

// look returns the sessions of the strays that still live, and when any stray last stirred. A stray that has ended counts as having
// stirred.
func (d *demotions) look() (sessions []int, stirred client.Instant) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.strays) == 0 {
		return nil, d.stirred
	}
	for session, watches := range d.watchdogs {
		if !watches() {
			delete(d.watchdogs, session)
			delete(d.strays, session)
		}
	}
	runs, err := survey(d.strays, d.database)
	if err != nil { // They may all have stirred.
		d.stirred = client.Now()
		return slices.Sorted(maps.Keys(d.strays)), d.stirred
	}
	if len(runs) == 0 || !maps.Equal(runs, d.runs) {
		d.stirred = client.Now()
	}
	d.runs = runs
	clear(d.strays) // The session id of a stray that has ended could otherwise be reused by an unrelated process.
	for p := range runs {
		d.strays[p.session] = true
	}
	return slices.Sorted(maps.Keys(d.strays)), d.stirred
}

// obstacle says why a promotion would not last, if there is a reason.
func (d *demotions) obstacle() error {
	if strays, stirred := d.look(); len(strays) > 0 && client.Now().Sub(stirred) < checkEvery {
		return fmt.Errorf("an abandoned demotion is at work, in the sessions %v", strays)
	}
	if d.isFailing() {
		return errors.New("the demote or stop hook is failing")
	}
	return nil
}

func (d *demotions) isFailing() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.failing["demote"] || d.failing["stop"]
}

// isCalm reports whether the hooks work, and no stray is left to follow.
func (d *demotions) isCalm() bool {
	strays, _ := d.look()
	return len(strays) == 0 && !d.isFailing()
}

// abandon kills a demote or stop hook, except for the shell that waits for it, which is left stopped. That shell has the mark. So if we
// have gone, the next process to look after the database can find it, and through it any survivors.
func (d *demotions) abandon(shell int) {
	_ = syscall.Kill(-shell, syscall.SIGSTOP) // It may have ended.
	d.addStrays(append(killAllBut(shell), shell)...)
}

// findStrays looks for the watchdogs and hooks that an earlier `tenure hold` has left, and that may still demote the database. The keeper
// must have no watch of its own yet, which would be taken for one of them.
func (db replica) findStrays() {
	for _, watchdog := range processesMarked(db.mark(Watchdog)) { // An earlier release had one for each lease, and it may outlive an upgrade.
		db.demotions.addStrays(watchdog.session)
	}
	for _, watchdog := range processesMarked(db.watchdogMark()) {
		if watches := func() bool { return db.isWatchedBy(watchdog.pid) }; watches() {
			db.demotions.addWatchdog(watchdog.session, watches)
		}
	}
	db.findStrayHooks()
}

func (d *demotions) addWatchdog(session int, watches func() bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.strays[session], d.watchdogs[session] = true, watches
}

func (d *demotions) addHook(session int, database *family) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.strays[session], d.database = true, database
}

// watchPosts returns the posts by which a watchdog shows that it watches a database. There are two, since it may watch for a reign and for
// the one before at once.
func watchPosts(pid int) []Role {
	return []Role{Role(fmt.Sprintf("watch/%d/a", pid)), Role(fmt.Sprintf("watch/%d/b", pid))}
}

func (db replica) takeWatchPost() (leave func()) {
	for _, post := range watchPosts(os.Getpid()) {
		if leave, taken := takePost(db.mark(post), nil); taken {
			return leave
		}
	}
	return func() {}
}

func (db replica) isWatchedBy(pid int) bool {
	return slices.ContainsFunc(watchPosts(pid), db.postIsTaken)
}

// findStrayHooks also kills those that are late. A watchdog ends by itself, but a hook may have nobody left to do that.
func (db replica) findStrayHooks() {
	for _, shell := range processesMarked(db.mark(demoter)) {
		db.demotions.addHook(shell.session, &db.named.family)
		time.AfterFunc(max(db.DemoteTime, db.StopTime), func() {
			if slices.Contains(processesMarked(db.mark(demoter)), shell) {
				db.demotions.abandon(shell.pid)
			}
		})
	}
}
