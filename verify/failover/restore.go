//go:build linux

package main

import (
	"context"
	"time"
)

// patroniRestore restores Tenure from a backup that is older than Patroni's last failover, with none of the steps that
// docs/operate/patroni.md adds. The former primary is the first machine to come back.
type patroniRestore struct {
	Fleet fleetFlags `embed:""`
}

func (o *patroniRestore) Run(ctx context.Context) error {
	return o.Fleet.run(ctx, false, fleetTimes, func(ctx context.Context, f *fleet) error {
		former := f.primary
		nextCommit := func() error {
			_, err := f.app.firstCommit(ctx, time.Now(), func(commit) bool { return true })
			return err
		}
		return inOrder(
			func() error {
				return eventually(ctx, "a synchronous standby", func() bool { return f.patroni.ready(ctx, former) != nil })
			},
			func() error { return f.run(ctx, f.dir+"/tenure", "backup", "backup") },
			func() error { former.kill(); return pause(ctx, time.Second) },
			nextCommit,
			func() error { return f.loseAllAndRestore(ctx) },
			f.publish,
			func() error { return f.patroni.start(former) },
			func() error {
				return eventually(ctx, "a primary", func() bool {
					rows, _ := former.column(ctx, "select 1 where not pg_is_in_recovery()") // It may be starting.
					return len(rows) > 0
				})
			},
			func() error { return f.app.isWholeAt(ctx, former) },
		)
	})
}

func (f *fleet) loseAllAndRestore(ctx context.Context) error {
	for _, n := range f.nodes {
		n.kill()
	}
	for _, i := range f.voters {
		killAllIn(f.serverDir(i))
	}
	for _, i := range f.voters {
		if err := f.run(ctx, f.dir+"/tenure", "restore", "backup", "--data-dir", f.serverDir(i+len(f.voters))+"/data", "--old-servers-stopped"); err != nil {
			return err
		}
	}
	return f.reshape(ctx, "init")
}
