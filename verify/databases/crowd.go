//go:build linux

package main

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"
)

type crowdCommand struct {
	options
}

// Run has one machine in each zone, with a replica of every shard. The first is made to lead them all, and is then lost.
func (c *crowdCommand) Run(ctx context.Context) (err error) {
	s, err := newSite(c.options)
	if err != nil {
		return err
	}
	defer func() { err = s.close(err) }()
	s.crowd(s.zone("a")[1], s.zone("b")[1], s.zone("c")[1])
	s.manager = unproxied{&tenure{site: s}}
	first, others := s.machines[0], s.machines[1:]
	timed := func(what string, steps ...func() error) func() error {
		return func() error {
			began := time.Now()
			if err := inOrder(steps...); err != nil {
				return fmt.Errorf("%s: %w", what, err)
			}
			fmt.Printf("%s: %.1f s\n", what, time.Since(began).Seconds())
			return nil
		}
	}
	return inOrder(
		timed("the first start", func() error { return s.start(ctx) }),
		func() error { return s.gather(ctx, first) },
		timed("that machine is lost, until all are led", func() error { return lose(first) }, func() error { return s.awaitLed(ctx, others...) }),
		timed("it returns, until all are whole", func() error { return s.mend(ctx) }),
	)
}

// crowd leaves only some machines for databases, each with a replica of every shard.
func (s *site) crowd(machines ...*machine) {
	s.machines = machines
	for _, sh := range s.shards {
		sh.replicas = nil
	}
	for _, m := range machines {
		m.replicas = nil
		for _, sh := range s.shards {
			r := &replica{sh, m, filepath.Join(m.dir, sh.name)}
			sh.replicas, m.replicas = append(sh.replicas, r), append(m.replicas, r)
		}
	}
}

// gather moves to a machine those of its shards that it does not lead.
func (s *site) gather(ctx context.Context, m *machine) error {
	for _, r := range m.replicas {
		if role, err := r.role(ctx); err != nil || !role.primary {
			if err := s.manager.move(ctx, r); err != nil {
				return err
			}
		}
	}
	return s.awaitLed(ctx, m)
}

// awaitLed returns once one pass has found a primary of every shard on some machines.
func (s *site) awaitLed(ctx context.Context, by ...*machine) error {
	return eventually(ctx, func() error {
		for _, sh := range s.shards {
			if !slices.ContainsFunc(sh.replicas, func(r *replica) bool {
				if !slices.Contains(by, r.machine) {
					return false
				}
				role, err := r.role(ctx)
				return err == nil && role.primary
			}) {
				return fmt.Errorf("%s has no primary there", sh.name)
			}
		}
		return nil
	})
}
