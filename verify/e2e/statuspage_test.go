//go:build linux && acceptance

package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tenure/client"
)

var screenshot = flag.String("screenshot", "", "where to save a picture of the status page")

type browser struct {
	t   *testing.T
	ctx context.Context
}

func openBrowser(t *testing.T) browser {
	ctx, cancel := chromedp.NewExecAllocator(context.Background(),
		append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.NoSandbox, chromedp.WindowSize(1080, 600))...)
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
	if *screenshot != "" {
		check(t, os.WriteFile(*screenshot, must(chromedp.Run(b.ctx, chromedp.FullScreenshot(100))), 0o644))
	}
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

func TestAcceptanceStatusPageShowsLostHistory(t *testing.T) {
	c, b := newCluster(t).founded(), openBrowser(t)
	c.settles(c.servers...)
	c.losing(func() { c.holder("db<b>1</b>", time.Minute) })
	b.do(chromedp.Navigate("http://" + c.servers[0].httpAddress() + "/"))
	b.shows("#lost", `(?s)History is lost.*1 node is barred.*db<b>1</b>`)
	c.tenure("cluster", "accept-loss").succeeds()
	b.shows("#lost", `^$`)
}

func TestAcceptanceStatusPageNamesShardsThatCouldNotFailOver(t *testing.T) {
	c, b := newCluster(t).steady().founded(), openBrowser(t)
	_, _, d, token := c.threeUnderAQuorum()
	c.dies(d)
	b.do(chromedp.Navigate("http://" + c.servers[0].httpAddress() + "/"))
	b.shows("#risks", `(?s)one more failure would stop.*orders\s+a failover needs 2`)
	b.shows("#degraded", `(?s)down or behind.*orders\s+d is silent`)
	c.goReplica("d", client.Position{Epoch: token, Offset: 100}, "orders")
	b.shows("#risks", `^$`)
	b.shows("#degraded", `^$`)
}

func TestAcceptanceStatusPageNamesWhatIsWrong(t *testing.T) {
	c, b := newCluster(t).steady().founded(), openBrowser(t)
	lost := c.replica("db<b>1</b>", "east", "orders", "kv/<i>1</i>")
	c.passesTo("orders", "db<b>1</b>")
	c.passesTo("kv/<i>1</i>", "db<b>1</b>")
	c.replica("db2", "west", "orders", "kv/<i>1</i>")
	c.tenure("lease", "pause", "kv/", "--for=10m").succeeds()
	_, followers := c.roles()
	b.do(chromedp.Navigate("http://" + followers[0].httpAddress() + "/"))
	b.shows("#failovers", "none that the leader remembers")
	b.shows("#zones", `(?s)east\s+1\s+0\s+0\s+2\s+100%.*west\s+1\s+0\s+0\s+0\s+0%`)
	b.shows("#pauses", `kv/\s+10 min`)

	lost.Drop()
	b.shows("#figures", `2\s+nodes, 1 silent`)
	b.shows("#silent", `db<b>1</b> east`)
	b.shows("#unled", `kv/<i>1</i>\s+the prefix "kv/" is paused`)
	b.shows("#failovers", `db<b>1</b>\s+east\s+expired`)
	c.tenure("lease", "resume", "kv/").succeeds()
	b.shows("#pauses", `^$`)
	b.shows("#unled", `^$`)
	b.shows("#zones", `(?s)east\s+1\s+1\s+0\s+0\s+0%.*west\s+1\s+0\s+0\s+2\s+100%`)
}
