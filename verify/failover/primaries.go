//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

var errTwoPrimaries = errors.New("two nodes were out of recovery together")

// primaries notes when each PostgreSQL server was seen out of recovery. Commits alone would miss a second primary
// that waits for a synchronous standby, and so acknowledges nothing.
type primaries struct {
	mu   sync.Mutex
	seen map[postmaster]interval
}

// A postmaster is one run of a node's PostgreSQL. Once it has left recovery it never goes back.
type postmaster struct {
	node    string
	started int64
}

type interval struct{ from, to time.Time }

// note takes an answer that a server was out of recovery, at some moment between asking and hearing.
func (p *primaries) note(who postmaster, asked, heard time.Time) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	own, known := p.seen[who]
	if !known {
		own.from = heard
	}
	own.to = asked
	p.seen[who] = own
	for other, theirs := range p.seen {
		if other != who && own.from.Before(theirs.to) && theirs.from.Before(own.to) {
			return fmt.Errorf("%w: %s and %s", errTwoPrimaries, other.node, who.node)
		}
	}
	return nil
}

// withOnePrimary plays a story, and ends it if two nodes are ever out of recovery together.
func withOnePrimary(ctx context.Context, nodes []*node, story func(context.Context) error) error {
	watched, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	p := primaries{seen: map[postmaster]interval{}}
	for _, n := range nodes {
		go func() {
			for pause(watched, 100*time.Millisecond) == nil {
				asked := time.Now()
				starts, _ := n.column(watched, "select (extract(epoch from pg_postmaster_start_time()) * 1e6)::bigint where not pg_is_in_recovery()") // It may be down.
				for _, started := range starts {
					if err := p.note(postmaster{n.name, started}, asked, time.Now()); err != nil {
						fail(err)
					}
				}
			}
		}()
	}
	err := story(watched)
	if watched.Err() != nil {
		return context.Cause(watched)
	}
	return err
}
