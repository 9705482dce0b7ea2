//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// A soak adopts a database that initdb and pgbench have made, and has one event after another befall it, while Tenure
// is reshaped all the time. Nothing acts as an operator would to mend it: machines return, and units are started again.
// It fails if the database is not whole within two minutes of an event, or if any node lacks an acknowledged row at the end.
type soak struct {
	For     time.Duration `default:"1h" help:"How long events go on."`
	Seed    uint64        `default:"1" help:"Chooses the events."`
	Only    []string      `help:"Choose only among these events."`
	TTL     time.Duration `default:"2s" help:"Of Tenure's lease."`
	Scale   int           `default:"10" help:"pgbench's scale."`
	Clients int           `default:"4" help:"Its clients."`
	Rate    int           `default:"200" help:"Its transactions a second."`
	Keep    bool          `help:"Keep the directories, with their logs."`
}

func (o *soak) Run(ctx context.Context) (err error) {
	s, err := newSite()
	if err != nil {
		return err
	}
	defer func() { s.close(o.Keep || err != nil) }()
	d, err := s.newDatabase("pg")
	if err != nil {
		return err
	}
	w := &world{tenure: &tenure{site: s, ttl: o.TTL}, database: d, random: rand.New(rand.NewPCG(o.Seed, 0))}
	bench := &pgbench{database: d, scale: o.Scale, clients: o.Clients, rate: o.Rate}
	err = inOrder(
		func() error { return w.foundTenure(ctx) },
		func() error { return bench.create(ctx, d.nodes[0]) },
		func() error { return s.run(ctx, w.nodeCommand(d.nodes[0], "adopt", "--yes", "--shard", d.name)...) },
		func() (err error) { w.app, err = d.serve(ctx, w.tenure, 0); return err },
	)
	if err != nil {
		return err
	}
	defer w.app.stop()

	all, failed := errgroup.WithContext(ctx)
	going, over := context.WithCancel(failed)
	gaps := map[string][]time.Duration{}
	var reshapes int
	all.Go(func() error { return bench.run(going) })
	all.Go(func() error {
		return w.keepReshaping(failed, going.Done(), rand.New(rand.NewPCG(o.Seed, 1)), &reshapes)
	})
	all.Go(func() error { defer over(); return o.befall(failed, w, gaps) })
	err = all.Wait()
	w.app.stop()
	fmt.Println("| event | times | commits stopped for: median | worst |\n|---|---|---|---|")
	for _, name := range slices.Sorted(maps.Keys(gaps)) {
		fmt.Printf("| %s | %d | %.2f s | %.2f s |\n", name, len(gaps[name]), median(gaps[name]).Seconds(), slices.Max(gaps[name]).Seconds())
	}
	if err != nil {
		return err
	}
	if err := w.checkEveryNode(ctx, bench); err != nil {
		return err
	}
	fmt.Printf("Tenure was reshaped %d times. All %d of pgbench's transactions are on all three nodes, and all %d other rows on the primary.\n",
		reshapes, len(bench.acknowledged), len(w.app.since(time.Time{})))
	return nil
}

func (o *soak) befall(ctx context.Context, w *world, gaps map[string][]time.Duration) error {
	names := o.Only
	if names == nil {
		names = slices.Sorted(maps.Keys(events))
	}
	for end := time.Now().Add(o.For); time.Now().Before(end); {
		time.Sleep(w.upTo(3 * time.Second))
		primary, err := w.awaitHealth(ctx)
		if err != nil {
			return err
		}
		name, victim := names[w.random.IntN(len(names))], primary
		if standby := w.random.IntN(6); standby < 2 && !events[name].ofThePrimary {
			victim = primary.others()[standby]
		}
		label := name + ", primary"
		if victim != primary {
			label = name + ", standby"
		}
		began := time.Now()
		fmt.Printf("%s %s (%s): ", began.Format(time.TimeOnly), label, victim.name)
		if err := events[name].befall(w, ctx, victim); err != nil {
			return fmt.Errorf("%s: %w", label, err)
		}
		if _, err := w.awaitHealth(ctx); err != nil {
			return fmt.Errorf("after %s: %w", label, err)
		}
		gap := w.app.longestGap(began)
		gaps[label] = append(gaps[label], gap)
		fmt.Printf("commits stopped for %.2f s, and it was whole after %.1f s\n", gap.Seconds(), time.Since(began).Seconds())
	}
	return nil
}

// A world is what events befall.
type world struct {
	*tenure
	database *database
	app      *application
	random   *rand.Rand
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.random.Int64N(int64(d))) }

// awaitHealth returns once the application has committed, and the status has nothing to complain of.
func (w *world) awaitHealth(ctx context.Context) (primary *node, err error) {
	began := time.Now()
	err = eventually(ctx, "a primary with two replicas", func() bool {
		time.Sleep(200 * time.Millisecond)
		primary, _ = w.healthy(ctx, w.database)
		return primary != nil && len(w.app.since(began)) > 0 && w.app.primary() == primary
	})
	if err != nil {
		err = errors.Join(err, w.run(context.Background(), "sh", "-c", "tenure-postgres status --shard $0; false", w.database.name))
	}
	return primary, err
}

// keepReshaping replaces some or all of Tenure's servers, goes between three and five, and crashes them.
func (w *world) keepReshaping(ctx context.Context, over <-chan struct{}, random *rand.Rand, count *int) error {
	for {
		select {
		case <-over:
			return nil
		case <-time.After(time.Duration(10+random.IntN(30)) * time.Second):
		}
		voters := w.currentVoters()
		random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
		if random.IntN(3) == 0 {
			killAllIn(w.serverDir(voters[0]))
			time.Sleep(2 * time.Second)
			if err := w.startServer(voters[0]); err != nil {
				return err
			}
			continue
		}
		size, kept := 3+2*random.IntN(2), random.IntN(3)
		if err := w.reshape(ctx, "reshape", voters[:kept], size-kept); err != nil {
			return err
		}
		*count++
	}
}

func (w *world) checkEveryNode(ctx context.Context, bench *pgbench) error {
	if len(bench.acknowledged) == 0 {
		return errors.New("pgbench has committed nothing")
	}
	primary := w.app.primary()
	end, err := primary.column(ctx, "select (pg_current_wal_lsn() - '0/0')::bigint")
	if err != nil {
		return err
	}
	for _, n := range primary.others() {
		err := eventually(ctx, n.name+" to replay everything", func() bool {
			replayed, _ := n.column(ctx, "select (pg_last_wal_replay_lsn() - '0/0')::bigint")
			return len(replayed) == 1 && replayed[0] >= end[0]
		})
		if err != nil {
			return err
		}
	}
	for _, n := range w.database.nodes {
		if err := bench.check(ctx, n); err != nil {
			return err
		}
	}
	return w.app.noRowIsLost(ctx)
}
