package client

import (
	"context"

	"tenure/internal/core/timing"
)

// onDisk runs f, and returns early if ctx ends, since a disk can hang for ever. Then f goes on, so leave alone what it writes.
func onDisk(ctx context.Context, f func()) error {
	done := make(chan struct{})
	go func() {
		defer close(done)
		f()
	}()
	return await(ctx, done)
}

// saveAtLast waits for the last writes of a Node or a Conn for as long as any call may take. Without them the next process only knows less.
func (c *Cluster) saveAtLast(write func()) {
	ctx, cancel := context.WithTimeout(context.Background(), timing.LastMoment)
	defer cancel()
	if onDisk(ctx, write) != nil {
		go c.log().Warn("the state file's disk does not answer, so the file may be out of date", "file", c.StateFile)
	}
}
