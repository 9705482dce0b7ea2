package sidecar

import (
	"fmt"
	"testing"
	"time"
)

// The stop hook fails, as kill does when there is no process. The helper is spared for as long as the server lives.
func TestAHelperOfADeadDatabaseDoesNotKeepItsLease(t *testing.T) {
	server, stranger := startToy(t), startToy(t).session()
	helper := server.session()
	db := hooked(fmt.Sprint("echo ", server.Process.Pid))
	if err := db.findPids(t.Context()); err != nil {
		t.Fatal(err)
	}
	if db.isGone() || !helper.runs() {
		t.Fatal("a database that runs counts as gone, or has lost its helper")
	}
	server.die()
	for began := time.Now(); !db.isGone(); time.Sleep(lookEvery) {
		if time.Since(began) > patience {
			t.Fatal("it does not count as gone")
		}
	}
	if helper.runs() || !stranger.runs() {
		t.Error("the helper is left, or a stranger was killed")
	}
}
