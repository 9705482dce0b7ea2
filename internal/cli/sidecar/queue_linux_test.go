package sidecar

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tenure/client"
	"tenure/verify/bubble"
)

func TestAHookIsNotLateForItsWaitInTheQueue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		db := replica{host: quietHost(), named: new(named), queue: make(queue, 1), Hooks: Hooks{Check: "true", CheckTime: time.Second}}
		leave := db.queue.enter(t.Context(), nil)
		ctx, cancel := context.WithCancel(t.Context())
		checked := make(chan error, 1)
		go func() { checked <- db.check(ctx) }()
		time.Sleep(time.Hour)
		if len(checked) > 0 {
			t.Errorf("the check has ended without a place: %v", <-checked)
		}
		cancel()
		leave()
	})
}

func TestAHookThatHangsKeepsNoOtherWaiting(t *testing.T) {
	db := replica{host: quietHost(), queue: make(queue, 1)}
	positionOf := func(ctx context.Context, hook string) (client.Position, error) {
		db := db
		db.Position = hook
		return db.askPosition(ctx, time.Hour)
	}
	begun := filepath.Join(t.TempDir(), "begun")
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(event)
	go func() {
		defer close(ended)
		_, _ = positionOf(ctx, "touch "+begun+"; sleep 600") // It is cancelled.
	}()
	defer func() { cancel(); <-ended }()
	for _, err := os.Stat(begun); err != nil; _, err = os.Stat(begun) {
		time.Sleep(time.Millisecond)
	}
	waiting, giveUp := context.WithTimeout(ctx, patience)
	defer giveUp()
	if position, err := positionOf(waiting, "echo 7"); position.Offset != 7 {
		t.Errorf("the next hook has given %+v: %v", position, err)
	}
}
