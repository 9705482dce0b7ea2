//go:build linux

package main

import (
	"fmt"
	"slices"
	"time"
)

// Confirmed writes can hide two primaries: under a quorum the old one confirms nothing once its standbys have left it, whatever has become of
// its lease. So each database is also asked for its role, all through a run.

const (
	askEvery = 50 * time.Millisecond
	// longestBlink is the most time between two answers that still counts as one spell. In longer, a shard could move away and back.
	longestBlink = 300 * time.Millisecond
)

// A spell is a run of answers in which a replica called itself primary. It began before from, when the first answer came,
// and ended after to, when the last question was sent.
type spell struct {
	by       *replica
	from, to time.Time
}

func (s spell) String() string {
	return fmt.Sprintf("%v (%s to %s)", s.by, s.from.Format(timeOfDay), s.to.Format(timeOfDay))
}

func (a *application) watchRoles() {
	for _, sh := range a.site.shards {
		for _, r := range sh.replicas {
			go a.watchRole(r)
		}
	}
}

func (a *application) watchRole(r *replica) {
	var current *spell
	for ; a.ctx.Err() == nil; time.Sleep(askEvery) {
		sent := time.Now()
		role, err := r.role(a.ctx)
		answered := time.Now()
		a.mu.Lock()
		switch {
		case err != nil || !role.primary:
			current = nil
		case current != nil && answered.Sub(current.to) <= longestBlink:
			current.to = sent
		default:
			current = &spell{r, answered, sent}
			a.led[r.shard] = append(a.led[r.shard], current)
		}
		a.mu.Unlock()
	}
}

func (a *application) spells(sh *shard) (spells []spell) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.led[sh] {
		spells = append(spells, *s)
	}
	return spells
}

// oneRoleAtATime fails if two replicas were certainly primaries at one moment.
func oneRoleAtATime(spells []spell) error {
	for i, s := range spells {
		for _, other := range spells[:i] {
			if s.by != other.by && s.from.Before(other.to) && other.from.Before(s.to) {
				return fmt.Errorf("%v and %v were primaries at once", other, s)
			}
		}
	}
	return nil
}

// keptBack fails if a replica has answered as a primary to a question that was sent after a moment.
func keptBack(spells []spell, r *replica, since time.Time) error {
	if i := slices.IndexFunc(spells, func(s spell) bool { return s.by == r && s.to.After(since) }); i >= 0 {
		return fmt.Errorf("%v was promoted, and should not have been", spells[i])
	}
	return nil
}
