package applier

import (
	"testing"
	"time"

	"tenure/internal/core/keyspace"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/state"
	"tenure/internal/core/timing"
)

// A leader is replaced for being stalled, and must not be for a burst that it is working off.
func TestAStoreThatKeepsFinishingIsBehindAndNotStalled(t *testing.T) {
	const each = 100 * time.Millisecond
	a := &Applier{Memory: &state.Memory{Keyspace: &keyspace.Replica{}}, env: &effects.Env{}}
	for index := range uint64(20) {
		a.updates = append(a.updates, pendingUpdate{index: index + 1})
	}
	for range 10 {
		a.env.Now = a.env.Now.Add(each)
		a.Stored()
	}
	a.env.Now = a.env.Now.Add(each)
	if a.Stalled() != each || a.Wait() != 11*each {
		t.Errorf("it has been stalled for %v, and waited for %v", a.Stalled(), a.Wait())
	}
}

func TestAStoreThatFallsEverFurtherBehindIsStalled(t *testing.T) {
	a := &Applier{Memory: &state.Memory{Keyspace: &keyspace.Replica{}}, env: &effects.Env{}}
	for index := range uint64(80) {
		a.updates = append(a.updates, pendingUpdate{since: a.env.Now, index: index + 1})
		if a.env.Now = a.env.Now.Add(50 * time.Millisecond); index%2 == 1 {
			a.Stored()
		}
	}
	if a.Stalled() <= timing.Stall {
		t.Errorf("it has been stalled for %v, and waited for %v", a.Stalled(), a.Wait())
	}
}

func TestAReadThatHangsIsNotHiddenByOthersThatEnd(t *testing.T) {
	a := &Applier{Memory: &state.Memory{Keyspace: &keyspace.Replica{}}, env: &effects.Env{}}
	a.Query(effects.Query{Ticket: 0})
	for ticket := range uint64(1600) {
		a.Query(effects.Query{Ticket: ticket + 1})
		a.env.Now = a.env.Now.Add(time.Millisecond)
		a.Queried(ticket + 1)
	}
	if a.Stalled() <= timing.Stall {
		t.Errorf("it has been stalled for %v", a.Stalled())
	}
}

// A caller must not be able to depose a leader by asking for much.
func TestAQueueOfLargeReadsIsNoStall(t *testing.T) {
	const each = 8 * time.Millisecond // A mebibyte, from a volume of 125 MB/s.
	a := &Applier{Memory: &state.Memory{Keyspace: &keyspace.Replica{}}, env: &effects.Env{}}
	for ticket := range uint64(4000) {
		a.Query(effects.Query{Ticket: ticket})
	}
	for ticket := range uint64(4000) {
		if a.env.Now = a.env.Now.Add(each); a.Stalled() > each {
			t.Fatalf("after %d reads it has been stalled for %v", ticket, a.Stalled())
		}
		a.Queried(ticket)
	}
}
