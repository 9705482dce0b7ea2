package sidecar

import (
	"testing"

	"tenure/client"
	"tenure/internal/database"
)

func (l *look) sees(epoch, offset uint64) bool {
	_ = l.Admit(database.Act{Purpose: database.ToStand}, database.Observation{Data: database.Led, Reach: client.Position{Epoch: epoch, Offset: offset}})
	return l.hasFallen()
}

func TestAStandbyHasFallenUntilItIsBackOrBeginsAnew(t *testing.T) {
	var g guard
	if g.look().sees(5, 100) || g.look().sees(6, 1) {
		t.Fatal("a standby that gets further has fallen")
	}
	if !g.look().sees(5, 200) || !g.look().sees(0, 1) || g.look().sees(6, 1) {
		t.Fatal("a standby is not held to the furthest that it has been")
	}
	if g.forget(); g.look().sees(0, 0) {
		t.Fatal("a standby that has begun anew is held to its past")
	}
}

func TestLooksThatOverlapShowNoFall(t *testing.T) {
	var g guard
	slow, quick := g.look(), g.look()
	if quick.sees(5, 200) || slow.sees(5, 100) {
		t.Error("a look that ended late shows a fall")
	}
	old := g.look()
	if g.forget(); old.sees(5, 300) || g.look().sees(5, 1) {
		t.Error("a look at the last run has raised the floor of this one")
	}
}
