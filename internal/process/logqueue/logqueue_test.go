package logqueue

import (
	"io"
	"log/slog"
	"strings"
	"testing"

	"tenure/verify/bubble"
)

func TestABlockedLogCostsLinesAndNothingElse(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, w := io.Pipe()
		log, close := New(slog.New(slog.NewTextHandler(w, nil)))
		log.With("disk", "sda").Error("first") // The queue's writer blocks on this one.
		for range maxQueued + 3 {
			log.Info("more")
		}
		go func() { close(); w.Close() }()
		all, _ := io.ReadAll(r)
		text := string(all)
		if !strings.Contains(text, "first disk=sda") || !strings.Contains(text, "lines=3") || strings.Count(text, "more") != maxQueued {
			t.Errorf("the log has %d lines, and begins:\n%.300s", strings.Count(text, "\n"), text)
		}
	})
}
