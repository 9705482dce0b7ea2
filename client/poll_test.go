package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/process/delay"
	"tenure/verify/bubble"
	"tenure/verify/known"
)

func TestAClientWithNoIDTakesOnlyTheClusterThatItsServersAgreeOn(t *testing.T) {
	type server struct {
		claim
		after time.Duration
	}
	of := func(id string, addresses ...string) server {
		config := &pb.Configuration{ClusterId: id}
		for _, address := range addresses {
			config.Servers = append(config.Servers, &pb.Server{Address: address})
		}
		return server{claim: claim{config: config, led: true}}
	}
	slow := func(s server, after time.Duration) server { return server{s.claim, after} }
	leaderless := func(s server) server { return server{claim: claim{config: s.config}} }
	const ms = time.Millisecond
	whole, swapped, moved, other := of("ours", "a", "b", "c"), of("ours", "a", "b", "d"), of("ours", "d", "e", "f"), of("other", "c", "x", "y")
	old, silent := leaderless(of("old", "a", "b", "c")), server{after: time.Hour}
	type servers map[string]server // Any other address refuses the connection.

	for name, c := range map[string]struct {
		servers       servers
		source        []string
		operator      bool
		want, trouble string
		takes         time.Duration
	}{
		"all agree":                     {servers: servers{"a": whole, "b": whole, "c": whole}, want: "ours"},
		"a member is silent":            {servers: servers{"a": whole, "b": whole, "c": silent}, want: "ours"},
		"a replaced server is silent":   {servers: servers{"a": swapped, "b": swapped, "c": silent}, want: "ours", takes: 300 * ms},
		"only a retired server answers": {servers: servers{"a": leaderless(moved), "b": silent, "d": moved}, want: "ours", takes: 1500 * ms},
		"only the source knows":         {servers: servers{"d": moved}, source: []string{"d"}, want: "ours"},
		"a stranger answers first": {servers: servers{"a": slow(swapped, time.Second), "b": silent, "c": other},
			trouble: "a belongs to cluster ours\nc belongs to cluster other"},
		"a stranger answers last": {servers: servers{"a": swapped, "b": swapped, "c": slow(other, 200*ms)}, trouble: "different clusters"},
		"most are strangers": {servers: servers{"a": slow(of("ours", "a", "d", "e"), 200*ms), "b": of("other", "b", "c", "x"), "c": of("other", "b", "c", "x")},
			trouble: "different clusters"},
		"a stranger has the only leader":          {servers: servers{"a": leaderless(swapped), "c": other}, trouble: "different clusters"},
		"the source contradicts a lone stranger":  {servers: servers{"c": other, "d": slow(moved, 200*ms)}, source: []string{"d"}, trouble: "different clusters"},
		"an operator meets a stranger":            {servers: servers{"a": slow(swapped, time.Second), "c": other}, operator: true, trouble: "different clusters"},
		"an old server answers before a restored": {servers: servers{"a": old, "b": slow(whole, 5*time.Second), "c": slow(whole, 5*time.Second)}, want: "ours", takes: 5 * time.Second},
		"a lone stranger":                         {servers: servers{"c": other}, trouble: "give its id"},
		"a lone stranger beside silence":          {servers: servers{"c": other, "a": silent}, trouble: "give its id"},
		"an operator hears only a stranger":       {servers: servers{"c": other}, operator: true, want: "other"},
		"a node hears only an old server":         {servers: servers{"a": old}, trouble: "too few"},
		"an operator hears only one survivor":     {servers: servers{"a": old}, operator: true, want: "old"},
	} {
		bubble.Test(t, func(t *testing.T) {
			cluster := Cluster{Servers: []string{"a", "b", "c"}}
			if c.source != nil {
				cluster.Discovery = SourceFunc(func(context.Context) ([]string, error) { return c.source, nil })
			}
			p := newPoll(cluster, func(_ *Cluster, ctx context.Context, address string) claim {
				s, there := c.servers[address]
				if delay.Sleep(ctx, s.after); !there || ctx.Err() != nil {
					return claim{err: errors.New("no answer")}
				}
				return s.claim
			})
			p.recall = func(*Cluster, context.Context, string) []*pb.Configuration { return []*pb.Configuration{whole.config} }
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			began := time.Now()
			id, _ := p.run(ctx, !c.operator)
			if took := time.Since(began); id != c.want || id != "" && took != c.takes || !strings.Contains(fmt.Sprint(p.trouble()), c.trouble) {
				t.Errorf("%s: it chose %q after %v; %v", name, id, took, p.trouble())
			}
		})
	}
}

func TestALoneStrangerDoesNotCaptureANode(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		p := newPoll(Cluster{Servers: []string{"a", "b", "c"}}, func(_ *Cluster, _ context.Context, address string) claim {
			if address == "c" {
				return claim{config: &pb.Configuration{ClusterId: "other"}, led: true}
			} else if time.Since(began) < 5*time.Second {
				return claim{err: errors.New("refused")}
			}
			return claim{config: &pb.Configuration{ClusterId: "ours"}, led: true}
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if id, _ := p.run(ctx, true); id != "" {
			t.Errorf("it joined cluster %s, though its own was only restarting, and then disputed that", id)
		}
	})
}

func TestAStrangerAtMostOfANodesAddressesDoesNotCaptureIt(t *testing.T) {
	bug, joined := known.Bug(t, "lone-stranger-captures-a-node"), ""
	bubble.Test(t, func(t *testing.T) {
		other := &pb.Configuration{ClusterId: "other", Servers: []*pb.Server{{Address: "b"}, {Address: "c"}, {Address: "x"}}}
		p := newPoll(Cluster{Servers: []string{"a", "b", "c"}}, func(_ *Cluster, _ context.Context, address string) claim {
			if address == "a" { // The last that the node's own cluster has.
				return claim{err: errors.New("refused")}
			}
			return claim{config: other, led: true}
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		joined, _ = p.run(ctx, true)
	})
	if joined != "" {
		bug.Errorf("it has joined cluster %s", joined)
	}
}

func TestADisputeIsLoggedAndOutlastsARestartOfOneSide(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var log strings.Builder
		began, cluster := time.Now(), Cluster{Servers: []string{"ours", "other"}, Log: slog.New(slog.NewTextHandler(&log, nil))}
		p := newPoll(cluster, func(_ *Cluster, _ context.Context, address string) claim {
			if address == "ours" && time.Since(began) > time.Second {
				return claim{err: errors.New("refused")}
			}
			return claim{config: &pb.Configuration{ClusterId: address}, led: true}
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		id, _ := p.run(ctx, true)
		if synctest.Wait(); id != "" || !strings.Contains(log.String(), "different clusters") {
			t.Errorf("it chose %q, and logged %q", id, log.String())
		}
	})
}

func TestAListIsMeantForAClusterThatHasMostOfItOrIsWhollyInIt(t *testing.T) {
	config := &pb.Configuration{ClusterId: "ours", Servers: []*pb.Server{{Address: "a"}, {Address: "b"}, {Address: "c"}}}
	records := map[string][]string{"all": {"a", "b", "x"}, "stale": {"a", "x", "y"}, "both": {"[a]", "a"}, "alias": {"b"}}
	for list, want := range map[string]bool{
		"a": true, "a x": false, "a b x": true, "a b c x y z w": true, "a b x y": false,
		"all": true, "stale": false, "both": true, "a alias": true,
	} {
		c := claims{given: strings.Fields(list), of: map[string]claim{}, resolve: func(name string) []string { return records[name] }}
		c.of[c.given[0]] = claim{config: config, led: true}
		if got := c.meant(config); got != want {
			t.Errorf("%s: %t", list, got)
		}
	}
}
