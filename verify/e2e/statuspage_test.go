//go:build linux && acceptance

package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"golang.org/x/sync/errgroup"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/certs"
)

// docs/operate/status.png is from: go test -tags acceptance ./verify/e2e -run StatusPageOfAFleet -nodes 4000 -screenshots DIR
var (
	screenshots = flag.String("screenshots", "", "a directory in which to save pictures of the status page")
	fleetSize   = flag.Int("nodes", 60, "how many nodes the status page is shown, with 30 shards each")
)

type browser struct {
	t   *testing.T
	ctx context.Context
}

func openBrowser(t *testing.T) browser {
	ctx, cancel := chromedp.NewExecAllocator(context.Background(),
		append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.NoSandbox, chromedp.WindowSize(1280, 600))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return browser{t, ctx}
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	check(b.t, chromedp.Do(b.ctx, steps...))
}

// shows waits until a person could read something that matches in that part of the page.
func (b browser) shows(selector, pattern string) {
	b.t.Helper()
	eventually(b.t, fmt.Sprintf("%s to show %q", selector, pattern), func() bool {
		text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](fmt.Sprintf(
			`(e => e.checkVisibility() ? e.innerText : "")(document.querySelector(%q))`, selector)))
		check(b.t, err)
		return regexp.MustCompile(pattern).MatchString(text)
	})
}

func (b browser) photograph(name string) {
	if *screenshots != "" {
		check(b.t, os.WriteFile(filepath.Join(*screenshots, name+".png"), must(chromedp.Run(b.ctx, chromedp.FullScreenshot(100))), 0o644))
	}
}

// populate starts 40 nodes with 30 shards each, and 40 MB of metadata that does not compress.
func (c *cluster) populate() {
	var filling sync.WaitGroup
	defer filling.Wait()
	for n := range 40 {
		name := fmt.Sprintf("db-%02d", n)
		node := c.join(client.Config{Name: name, Address: name + ".internal:5432", Tuning: client.Tuning{HeartbeatInterval: 100 * time.Millisecond}})
		filling.Go(func() {
			random, value := rand.NewChaCha8([32]byte{byte(n)}), make([]byte, 32<<10)
			for shard := range 30 {
				lease, err := node.Acquire(c.t.Context(), fmt.Sprintf("orders/%04d", n*30+shard))
				if random.Read(value); err == nil {
					_, err = lease.Put(c.t.Context(), "schema", value)
				}
				if err != nil {
					c.t.Error(err)
				}
			}
		})
	}
}

func TestAcceptanceStatusPage(t *testing.T) {
	c, b := newCluster(t), openBrowser(t)
	c.env = []string{lingerFor + "=2s"}
	c.founded().populate()
	leader, followers := c.roles()
	b.do(chromedp.Navigate("http://" + followers[0].httpAddress() + "/"))
	b.shows("#identity", "configuration 1 · seen through "+followers[0].name)
	b.shows("#figures", `(?s)1\s+more server may fail.*40\s+nodes.*1,200\s+leases.*0\s+unled`)
	b.shows("#waits", `[1-9]\d* calls a second.*99% within \d`)

	// A slow download holds the change where it can be looked at.
	c.spares(1)
	c.env = append(c.env, "TENURE_SNAPSHOT_RATE=3000000")
	c.spares(1)
	c.reshape(addresses(c.servers), "--no-wait").succeeds()
	b.shows("#change", `(?s)Old voters 3 of 3 ready; a majority is 2.*New voters 4 of 5 ready; a majority is 3`)
	b.shows("#servers", `s5\s+learner.*[12]\d of \d\d MB`)
	b.photograph("reshape")
	b.shows("#change", `(?s)both must agree.*both must agree`)
	b.shows("#figures", `2\s+more servers may fail`)
	b.shows("#change", `^$`)

	// A name is whatever a node says it is, and must never be taken for markup.
	c.holder("orders/0031<b>x</b>", time.Minute)
	b.do(chromedp.SendKeys("#search", "orders/0031"))
	b.shows("#found", `(?s)orders/0031\s+db-01\s+db-01.internal:5432.*Node.*orders/0031<b>x</b>\s+live`)

	leader.kill()
	b.shows("#servers", "does not answer")
	followers[1].kill()
	c.servers[3].kill()
	b.shows("#trouble", "No leader answers.*It last heard of")
	followers[0].kill()
	b.shows("#trouble", "This server does not answer")
}

// replicatedFleet starts nodes in three zones, with 30 shards for each node. A shard has a candidate in each zone.
// The first three nodes have the first 30 shards, and no others.
func (c *cluster) replicatedFleet(size int) []*client.Node {
	// A shard has only one candidate until it is held, so that who holds it does not depend on who is quickest.
	first, later := make([][]client.Candidacy, size), make([][]client.Candidacy, size)
	random := rand.New(rand.NewPCG(1, 2))
	for shard := range 30 * size {
		for zone := range 3 {
			node := zone
			if shard >= 30 {
				node += 3 * (1 + random.IntN((size-1-zone)/3))
			}
			stands := later
			if zone == shard%3 {
				stands = first
			}
			stands[node] = append(stands[node], client.Candidacy{Shard: fmt.Sprintf("orders/%06d", shard)})
		}
	}
	nodes := make([]*client.Node, size)
	var starting errgroup.Group
	starting.SetLimit(200)
	for n := range nodes {
		starting.Go(func() (err error) {
			name := fmt.Sprintf("db-%04d", n)
			nodes[n], err = client.Join(c.t.Context(), client.Config{
				Cluster: c.reach(certs.Node, name), Name: name, Address: name + ".internal:5432", Zone: "eu-west-" + "abc"[n%3:][:1],
				Margin: client.NoMargin, OnLease: func(*client.Lease) {},
			})
			if err == nil {
				c.t.Cleanup(nodes[n].Drop)
			}
			return err
		})
	}
	check(c.t, starting.Wait())
	for _, stands := range [][][]client.Candidacy{first, later} {
		for n, node := range nodes {
			starting.Go(func() error { return node.Stand(c.t.Context(), stands[n]...) })
		}
		check(c.t, starting.Wait())
		eventually(c.t, "every shard to be led", func() bool { return int(c.status().Leases) == 30*size })
	}
	return nodes
}

func TestAcceptanceStatusPageOfAFleet(t *testing.T) {
	c, b := newCluster(t).steady().founded(), openBrowser(t)
	nodes := c.replicatedFleet(*fleetSize)
	_, followers := c.roles()
	b.do(chromedp.Navigate("http://" + followers[0].httpAddress() + "/"))
	b.shows("#failovers", "none since")
	b.shows("#spread", `30 on average`)
	b.shows("#zones", `(?s)eu-west-a.*eu-west-b.*eu-west-c\s+[\d,]+ of [\d,]+\s+[\d,]+\s+\d\d%`)
	b.shows("#unled", `^$`)
	b.photograph("healthy")

	// A process is proved dead, a tenth of one zone loses power, and so do all the replicas of some shards.
	o, last := c.operator(), nodes[len(nodes)-4]
	last.Drop()
	must(o.Nodes.Deregister(t.Context(), &pb.DeregisterRequest{
		Node: fmt.Sprintf("db-%04d", len(nodes)-4), Incarnation: last.Incarnation(), Release: &pb.DeregisterRequest_ReleaseAll{ReleaseAll: true},
	}))
	b.shows("#failovers", `process ended\s+\d+\s+[\d.]+ m?s`)
	for n := 3; n <= len(nodes)/10; n += 3 {
		nodes[n].Drop()
	}
	b.shows("#silent", `db-\d+\s+silent\s+eu-west-a\s+[\d.]+ s ago\s+[1-9]`)
	time.Sleep(3 * time.Second) // So that the two are not taken for one event.
	for _, node := range nodes[:3] {
		node.Drop()
	}
	b.shows("#failovers", `(?s)and 2 others\s+stopped renewing\s+30 30 not led again.*others?\s+stopped renewing\s+[\d,]+\s+1\d(\.\d)? s`)
	b.shows("#unled", `(?s)orders/0000[0-2]\d.*every candidate is silent.*db-0001 silent.*and 25 more`)
	b.photograph("status")

	b.do(chromedp.Evaluate[chromedp.Void](`document.querySelector("#unled a").click()`))
	b.shows("#found", `(?s)vacant.*Candidates for orders/0000\d\d.*db-0002 silent`)
	b.do(chromedp.Evaluate[chromedp.Void](`document.querySelector("#spread a:last-child").click()`))
	b.shows("#found", `(?s)db-\d+ holds.*orders/\d+`)
	b.photograph("search")
}

func TestAcceptanceStatusPageWarns(t *testing.T) {
	c, b := newCluster(t).steady(), openBrowser(t)
	c.env = append(c.env, "TENURE_QUOTA=4MiB")
	c.init(addresses(c.spares(4))...).succeeds()
	b.do(chromedp.Navigate("http://" + c.servers[0].httpAddress() + "/"))
	b.shows("#warnings", `^Warning: 4 voters[^\n]*$`)
	_, lease := c.holder("n", time.Minute)
	putMany(t, lease, 64<<10, 64*mib, newKeys)
	b.shows("#warnings", "puts are refused")
}
