package client_test

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"tenure/client"
)

func TestJoinRefusesWhatWouldBeUnsafeOrWouldNotWork(t *testing.T) {
	c := newCluster(t)
	first := c.join(t, client.Config{Name: "a"})
	plain := client.Cluster{Servers: c.founders}
	for want, cfg := range map[string]client.Config{
		"set Config.Margin":       {Cluster: plain},
		"is 1ns, in which":        {Cluster: plain, Margin: 1},
		"is 2µs, in which":        {Cluster: plain, Margin: 2000},
		"needs a Margin":          {Cluster: plain, Margin: client.NoMargin, OnOverrun: client.Die},
		"only if Config.Work":     {Cluster: plain, Margin: time.Second, Coroner: client.Coroner{Program: "tenure"}},
		"cannot use Cluster.Dial": {Cluster: c.way(), Margin: time.Second, Work: client.DiesWithProcess},
		"start a coroner":         {Cluster: plain, Margin: time.Second, Work: client.DiesWithProcess, Coroner: client.Coroner{Program: "true"}},
	} {
		cfg.Name = "a"
		if _, err := client.Join(patient(t), cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, and not %q", err, want)
		}
	}
	acquire(t, first, "s") // None of them has superseded it.
}

// lines is a log that blocks when nobody reads it.
type lines chan string

func (l lines) Write(p []byte) (int, error) {
	l <- string(p)
	return len(p), nil
}

// leader returns a node whose OnLease is running, and goes on with stop once its lease has ended.
func leader(t *testing.T, c *cluster, margin time.Duration, stop func(*client.Lease)) (*client.Node, lines, chan time.Duration) {
	log, overruns, leading := make(lines), make(chan time.Duration, 1), make(chan bool, 1)
	way := c.way()
	way.Log = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelError}))
	node := c.join(t, client.Config{
		Name: "a", Cluster: way, TTL: 4 * time.Second, Margin: margin,
		OnOverrun: func(l *client.Lease) { overruns <- l.Remaining() },
		OnLease: func(l *client.Lease) {
			leading <- true
			<-l.Context().Done()
			stop(l)
		},
	})
	check(t, node.Stand(patient(t), client.Candidacy{Shard: "s"}))
	receive(t, leading)
	return node, log, overruns
}

func TestAHolderThatOverrunsIsToldSoEvenIfItsLogBlocks(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*cluster, *client.Node){
		"it is cut off": func(c *cluster, _ *client.Node) { c.silence(c.founders...) },
		"it is dropped": func(_ *cluster, node *client.Node) { node.Drop() },
		"it is closed":  func(_ *cluster, node *client.Node) { go node.Close(context.Background()) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			node, log, overruns := leader(t, c, time.Second, func(*client.Lease) { <-t.Context().Done() })
			end(c, node)
			if left := receive(t, overruns); left > 0 {
				t.Errorf("it was told while it had %v left", left)
			}
			if line := receive(t, log); !strings.Contains(line, "may have two leaders") {
				t.Errorf("it logged %s", line)
			}
		})
	}
}

func TestAHolderThatStopsInTimeHasNotOverrun(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*client.Lease){
		"it returns": func(*client.Lease) {},
		"it releases, and lingers": func(l *client.Lease) {
			l.Release(context.Background())
			time.Sleep(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			node, _, overruns := leader(t, newCluster(t), 2*time.Second, stop)
			check(t, node.Close(patient(t)))
			select {
			case <-overruns:
				t.Error("it was told that it had")
			case <-time.After(200 * time.Millisecond):
			}
		})
	}
}
