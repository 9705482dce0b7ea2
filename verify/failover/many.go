//go:build linux

package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// many runs databases side by side on one Tenure, each behind its own HAProxy. The names of some shards begin with
// those of others. Faults strike one at a time, and then half at once, and no other may change its primary or its token.
type many struct {
	Databases int           `default:"20" help:"How many."`
	TTL       time.Duration `default:"2s" help:"Of Tenure's lease."`
	Keep      bool          `help:"Keep the directories, with their logs."`
}

func (o *many) Run(ctx context.Context) (err error) {
	s, err := newSite()
	if err != nil {
		return err
	}
	defer func() { s.close(o.Keep || err != nil) }()
	t := &tenure{site: s, ttl: o.TTL}
	apps, err := o.start(ctx, t)
	defer func() {
		for _, app := range apps {
			app.stop()
		}
	}()
	if err != nil {
		return err
	}
	for _, struck := range [][]*application{apps[:1], apps[1:2], apps[len(apps)/2:], apps[:len(apps)/2]} {
		if err := strikeSome(ctx, t, apps, struck); err != nil {
			return err
		}
	}
	rows := 0
	for _, app := range apps {
		app.stop()
		if err := app.noRowIsLost(ctx); err != nil {
			return err
		}
		rows += len(app.since(time.Time{}))
	}
	fmt.Printf("Each of %d databases has all of its rows, %d in all.\n", len(apps), rows)
	return nil
}

func (o *many) start(ctx context.Context, t *tenure) ([]*application, error) {
	if err := t.foundTenure(ctx); err != nil {
		return nil, err
	}
	for i := range o.Databases {
		if _, err := t.newDatabase(fmt.Sprint("db", i+1)); err != nil {
			return nil, err
		}
	}
	apps := make([]*application, o.Databases)
	var starting errgroup.Group
	starting.SetLimit(4)
	for i, d := range t.databases {
		starting.Go(func() error {
			err := t.initialize(ctx, d)
			if err == nil {
				apps[i], err = d.serve(ctx, t, 0)
			}
			return err
		})
	}
	err := starting.Wait()
	return slices.DeleteFunc(apps, func(a *application) bool { return a == nil }), err
}

func strikeSome(ctx context.Context, t *tenure, all, struck []*application) error {
	spared := slices.DeleteFunc(slices.Clone(all), func(a *application) bool { return slices.Contains(struck, a) })
	before, err := tokens(ctx, t, spared)
	if err != nil {
		return err
	}
	began := time.Now()
	var striking errgroup.Group
	gaps := make([]time.Duration, len(struck))
	for i, app := range struck {
		striking.Go(func() error {
			for _, fault := range []string{"lost", "killed", "switchover"} {
				gap, err := strike(ctx, t, app, fault)
				if err != nil {
					return fmt.Errorf("%s, %s: %w", app.database.name, fault, err)
				}
				gaps[i] = max(gaps[i], gap)
			}
			return nil
		})
	}
	if err := striking.Wait(); err != nil {
		return err
	}
	var longest time.Duration
	for _, app := range spared {
		longest = max(longest, app.longestGap(began))
	}
	after, err := tokens(ctx, t, spared)
	if err == nil && !slices.Equal(before, after) {
		return fmt.Errorf("the tokens of the databases that were spared have gone from %v to %v", before, after)
	}
	fmt.Printf("%d lost a machine, then a postmaster, and then switched over, and waited at most %.2f s. The other %d waited at most %.2f s for a commit.\n",
		len(struck), slices.Max(gaps).Seconds(), len(spared), longest.Seconds())
	return err
}

func tokens(ctx context.Context, t *tenure, apps []*application) (all []uint64, err error) {
	for _, app := range apps {
		var reports []report
		err := eventually(ctx, app.database.name+" to be healthy", func() bool {
			_, reports = t.healthy(ctx, app.database)
			return reports != nil
		})
		if err != nil {
			return nil, err
		}
		all = append(all, max(reports[0].Token, reports[1].Token, reports[2].Token))
	}
	return all, nil
}
