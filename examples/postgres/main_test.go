//go:build linux

package main

import (
	"io"
	"log/slog"
	"testing"
	"time"
)

func TestALogThatNobodyReadsHoldsUpNoStep(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	unread, pipe := io.Pipe()
	defer logTo(pipe)()
	defer unread.Close()
	logged := make(chan struct{})
	go func() {
		slog.Info("following")
		close(logged)
	}()
	select {
	case <-logged:
	case <-time.After(time.Minute):
		t.Error("a line waits for its reader")
	}
}
