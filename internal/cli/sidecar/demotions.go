package sidecar

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

// A process is what we can see of any on this machine, whoever owns it.
type process struct{ pid, session int }

// demotions is what one process knows of the demote and stop hooks of one database.
//
// A hook that is late is killed, but one that is stuck on a disk or has become another user's lives on. So does one
// whose parent was killed. Such a stray may strike at any time, and a database that it strikes after the next
// promotion holds a lease and does not lead. Strays are known by their sessions, since each hook begins its own,
// and what it starts stays there, whatever user it becomes.
type demotions struct {
	mu      sync.Mutex
	failing bool         // The latest hook did not succeed.
	strays  map[int]bool // By session.
}

func newDemotions() *demotions { return &demotions{strays: map[int]bool{}} }

func (d *demotions) record(result error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failing = result != nil
}

func (d *demotions) addStrays(sessions ...int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, session := range sessions {
		d.strays[session] = true
	}
}

// liveStrays forgets those that have ended, and returns the rest.
func (d *demotions) liveStrays() []int {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.strays) > 0 {
		live := liveSessions()
		maps.DeleteFunc(d.strays, func(session int, _ bool) bool { return !live[session] })
	}
	return slices.Sorted(maps.Keys(d.strays))
}

// obstacle says why the database must not be promoted now, if there is a reason.
func (d *demotions) obstacle() error {
	if strays := d.liveStrays(); len(strays) > 0 {
		return fmt.Errorf("an earlier demotion may yet take effect: processes of the sessions %v are still running", strays)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.failing {
		return errors.New("the demote or stop hook is failing")
	}
	return nil
}

// findStrays looks for what other processes have left to demote the database: watchdogs, and hooks. A watchdog ends
// by itself, once its own strays have. A hook may have nobody left to kill it when it is late.
func (db database) findStrays() {
	for _, watchdog := range processesMarked(db.mark(Watchdog)) {
		db.demotions.addStrays(watchdog.session)
	}
	for _, hook := range processesMarked(db.mark(demoter)) {
		db.demotions.addStrays(hook.session)
		time.AfterFunc(max(db.DemoteTime, db.StopTime), func() {
			if slices.Contains(processesMarked(db.mark(demoter)), hook) {
				db.demotions.addStrays(killHook(hook.pid)...)
			}
		})
	}
}
