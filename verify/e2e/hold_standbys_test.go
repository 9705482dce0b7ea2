//go:build linux

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tenure/client"
	"tenure/internal/network/certs"
)

func (p pair) read(name string) string {
	text, _ := os.ReadFile(p.path(name)) // Nothing may have been written yet.
	return strings.TrimSpace(string(text))
}

// replica has a database whose NAME.source is the address that it receives from. Reading it for a vacancy empties that.
func (p pair) replica(name string, offset int, flags ...string) *process {
	hooks := []string{
		"--address", name + ".internal", "--ordered", "--ttl=60s",
		"--position", fmt.Sprintf(`[ -z "$TENURE_VACANT" ] || : >%s.source; echo %d`, name, offset),
		"--follow", fmt.Sprintf(`[ ! -e %[1]s.leads ] || touch both; [ ! -e %[1]s.forked ] || exit 65; echo $TENURE_HOLDER_ADDRESS >%[1]s.source`, name),
	}
	node := p.node(name, append(hooks, flags...)...)
	node.prints("standing")
	return node
}

func (p pair) follows(name, holder string) {
	p.t.Helper()
	eventually(p.t, name+" to follow "+holder, func() bool { return p.read(name+".source") == holder+".internal" })
}

func (c *cluster) healthAddress(node int) string { return fmt.Sprint(c.subnet, 100+node, ":18008") }

func (c *cluster) answers(node int, path string, want int) {
	c.t.Helper()
	eventually(c.t, fmt.Sprint(path, " to give ", want), func() bool {
		response, err := http.Get("http://" + c.healthAddress(node) + path)
		return err == nil && response.Body.Close() == nil && response.StatusCode == want
	})
}

// The promotion of b waits for a standby, as that of a synchronous primary does.
func TestStandbysFollowAtTheGrant(t *testing.T) {
	p := newPair(t)
	p.replica("a", 5).prints("msg=leading")
	b := p.replica("b", 5, "--promote", "until grep -q b.internal c.source; do sleep 0.05; done; ./db promote b")
	p.replica("c", 4)
	p.follows("b", "a")
	p.follows("c", "a")
	p.tenure("lease", "move", "orders", "b").succeeds()
	b.prints("msg=leading")
	p.follows("a", "b")
	p.neverBothLed()
}

func TestAStandbyThatWasReadForAVacancyFollowsTheSameNodeAgain(t *testing.T) {
	p := newPair(t)
	a := p.replica("a", 9, "--check", "[ ! -e sick ]", "--demote", "rm -f sick; ./db demote a")
	a.prints("msg=leading")
	b := p.replica("b", 1)
	p.follows("b", "a")
	b.prints("msg=following") // It would not say so of a hook that ended after the vacancy had begun.
	p.touch("sick")
	a.prints("(?s)(msg=leading.*){2}")
	b.prints("(?s)(msg=following.*){2}")
	p.follows("b", "a")
}

func TestNoPromotionBeginsBesideAFollowHook(t *testing.T) {
	p := newPair(t)
	a := p.replica("a", 5)
	a.prints("msg=leading")
	proceed := p.delayPromotions()
	b := p.replica("b", 5, "--check-time=1m", "--promote", "[ ! -e following ] || touch both",
		"--follow", "touch following; while [ -e waiting ]; do sleep 0.05; done; sleep 0.3; rm following")
	p.comes("following")
	terminated(p, a)
	a.succeeds()
	proceed()
	b.prints("msg=leading")
	p.neverBothLed()
}

func TestAStandbyThatCannotFollowIsReportedOrRebuilt(t *testing.T) {
	p := newPair(t)
	p.touch("b.forked")
	p.touch("c.forked")
	p.replica("a", 5).prints("msg=leading")
	p.replica("c", 9, "--rebuild", "[ $TENURE_HOLDER = a ] && rm c.forked").prints("has been rebuilt")
	p.follows("c", "a")
	b := p.replica("b", 9)
	b.prints("needs a rebuild")
	standsAs := func(node string, unfit any) {
		eventually(t, fmt.Sprint(node, " to stand with unfit=", unfit), func() bool {
			candidates := p.call("lease/get", object{"shard": "orders", "explain": true})["candidates"]
			return slices.Contains(linesOf("", candidates, "node", "unfit"), fmt.Sprint(" node=", node, " unfit=", unfit))
		})
	}
	standsAs("c", nil)
	p.tenure("lease", "move", "orders", "c").succeeds()
	b.prints("needs a rebuild.* holder=c") // It is fit until it has tried the new holder, and a move to it would be made.
	standsAs("b", true)
	eventually(t, "b to be unfit", func() bool {
		move := p.tenure("lease", "move", "orders", "b", "--no-wait")
		return move.exitCode() != 0 && strings.Contains(move.stderr.String(), "unfit")
	})
}

// The certificate allows no watch that is wide enough for both shards. In a pause only the last holder is read, so b has no other news.
func TestAStandbyHearsOfHoldersUnderEachPrefixOfItsCertificate(t *testing.T) {
	p := pair{newCluster(t).secured().founded()}
	p.write("shards", "kv/1\nsql/1\n")
	holder := p.join(client.Config{Name: "a", TTL: time.Minute, OnLease: func(*client.Lease) {}})
	must(holder.Acquire(t.Context(), "kv/1"))
	must(holder.Acquire(t.Context(), "sql/1"))
	b := p.hold(withShardsFile, "b", "--promote=true", "--demote=true", "--stop=true", "--follow=true",
		"--certs", p.issue(certs.Request{Role: certs.Node, Name: "b", Prefixes: []string{"kv/", "sql/"}}))
	b.prints("msg=following shard=kv/1")
	b.prints("msg=following shard=sql/1")
	for _, shard := range []string{"kv/1", "sql/1"} {
		p.tenure("lease", "pause", shard, "--for=10m").succeeds()
		check(t, holder.Stand(t.Context(), client.Candidacy{Shard: shard}))
		check(t, must(holder.Acquire(t.Context(), shard)).Release(t.Context()))
		b.prints("(?s)(msg=following shard=" + shard + ".*){2}")
	}
	neverPrinted(t, b, "watching the holders again")
}

func TestAStandbyIsUnfitWhileItsDatabaseIsDown(t *testing.T) {
	p := newPair(t)
	p.replica("b", 1, "--health-listen", p.healthAddress(2)).prints("msg=leading")
	server, pids := p.server()
	a := p.replica("a", 1, pids, "--health-listen", p.healthAddress(1), "--stop", "touch stopped")
	p.answers(1, "/replica/orders", 200)
	p.answers(1, "/primary/orders", 503)
	p.answers(2, "/replica/orders", 503)
	p.answers(2, "/primary/orders", 200)
	p.answers(2, "/primary/users", 503)

	server.kill()
	a.prints("cannot lead.*unfit=true")
	p.answers(1, "/replica/orders", 503)
	p.tenure("lease", "move", "orders", "a").fails("unfit")

	p.write("a.source", "")
	p.server()
	a.prints("(?s)unfit=true.*msg=standing")
	p.follows("a", "b")
	p.tenure("lease", "move", "orders", "a").succeeds()
	p.answers(1, "/primary/orders", 200)
	p.answers(2, "/primary/orders", 503)
	if p.has("stopped") {
		t.Error("it was stopped")
	}
}

func TestThePromoteHookIsGivenThePositionThatWasOffered(t *testing.T) {
	p := newPair(t)
	p.node("a", "--position", "echo ${TENURE_TOKEN:-0} 41", "--promote", "echo at $TENURE_OFFERED_EPOCH/$TENURE_OFFERED_OFFSET").prints("at 0/41")
}

// The database of a restarts without its last writes while the promote hook runs, and the hook goes on. Only b has them then.
func TestAWinnerThatLosesItsTailInItsPromotionDoesNotLead(t *testing.T) {
	t.Parallel()
	const waits = "touch promoting; while [ -e waiting ]; do sleep 0.05; done; "
	for name, test := range map[string]struct {
		epoch, flags, why string
		cutShort          bool
	}{
		"the hook is cut short":      {"$(cat %s.epoch)", "--stop-is-final", "--promote-restarts", true},
		"the hook stores the token":  {"$(cat %s.epoch)", "--promote-restarts", "has the offset 3 where it offered 9", false},
		"its position has no epochs": {"%.0s", "--ordered", "behind the position", false},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			node := func(name, before string, flags ...string) *process {
				p.write(name+".epoch", "0")
				p.write(name+".offset", "9")
				return p.node(name, append(flags, test.flags, "--ttl=60s", "--promote", before+"echo $TENURE_TOKEN >"+name+".epoch",
					"--position", "echo "+fmt.Sprintf(test.epoch, name)+" $(cat "+name+".offset)")...)
			}
			server, pids := p.server()
			proceed := p.delayPromotions()
			a := node("a", waits, pids)
			p.comes("promoting")
			b := node("b", "")
			b.prints("standing")
			server.kill()
			p.write("a.offset", "3")
			p.server()
			if !test.cutShort {
				proceed()
			}
			a.prints("stepping down.*" + test.why)
			b.prints("msg=leading")
			neverPrinted(t, a, "msg=leading")
		})
	}
}

func TestAHoldThatIsRestartedHandsItsShardsOverAndFollows(t *testing.T) {
	p := newPair(t)
	a := p.replica("a", 5, "--stop", "touch stopped")
	a.prints("msg=leading")
	b := p.replica("b", 5)
	terminated(p, a)
	a.succeeds()
	b.prints("msg=leading")
	p.replica("a", 5, "--stop", "touch stopped")
	p.follows("a", "b")
	if neverPrinted(t, b, "stepping down"); p.has("stopped") {
		t.Error("a database was stopped")
	}
}

func TestAWatchKeepsAFileOfHoldersAndRunsACommand(t *testing.T) {
	p := newPair(t)
	// The command fails at first.
	watch := p.tenure("lease", "watch", "--file", p.path("holders"), "--on-change", "cd "+p.dir+"; ! mkdir tried && cp holders seen")
	p.comes("seen")
	equal(t, p.read("seen"), "")
	a := p.replica("a", 5)
	eventually(t, "the holder", func() bool { return regexp.MustCompile(`^orders a \d+ a.internal$`).MatchString(p.read("seen")) })
	terminated(p, a)
	eventually(t, "the vacancy", func() bool { return p.read("holders") == "" })
	watch.signal(syscall.SIGTERM)
	watch.succeeds()
	p.tenure("lease", "watch", "--file", p.path("missing/holders")).fails("--file: .*no such file")
}

func TestHoldRefusesAPasswordOnItsCommandLineAndHooksBesideADriver(t *testing.T) {
	hold := func(args ...string) *process {
		return launch(t, nil, append([]string{"hold", "--node=a", "--servers=127.0.0.1:1", "orders"}, args...)...)
	}
	typed := hold("--database=redis://:secret@127.0.0.1:1")
	typed.fails("password-file")
	neverPrinted(t, typed, "secret")
	hold("--database=redis://127.0.0.1:1", "--promote=true").fails("no hook but --rebuild")
	hold("users", "--database=redis://127.0.0.1:1").fails("is for one shard")
	hold().fails("give --database, or else --promote")
}
