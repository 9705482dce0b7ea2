//go:build linux

package e2e

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
)

// withShardsFile gives hold the file "shards" in place of its argument.
const withShardsFile = `tenure=$1; shift 3; exec "$tenure" hold --shards-file shards "$@"`

func (p pair) write(name, text string) { check(p.t, os.WriteFile(p.path(name), []byte(text), 0o600)) }

func (p pair) count(name string) int {
	text, _ := os.ReadFile(p.path(name)) // Nothing may have been written yet.
	return strings.Count(string(text), "\n")
}

func neverPrinted(t *testing.T, p *process, text string) {
	t.Helper()
	if strings.Contains(p.stderr.String(), text) {
		t.Errorf("it has printed %q", text)
	}
}

func TestShardsAreAddedAndRemovedAtSIGHUPWithoutDisturbingOthers(t *testing.T) {
	p := newPair(t)
	p.write("shards", "orders\nusers\n")
	a := p.nodeUnder(withShardsFile, "a", "--ttl=60s", "--promote", "true")
	a.prints("msg=leading shard=orders")
	a.prints("msg=leading shard=users")
	p.node("b").prints("standing")
	reload := func(text string) {
		p.write("shards", text)
		a.signal(syscall.SIGHUP)
	}
	reload("carts\nusers priorty=1\n")
	a.prints(`keeping the shards in use.*line 2: .*priorty`)
	neverPrinted(t, a, "shard=carts")

	reload("carts\nusers priority=7\n")
	a.prints("msg=leading shard=carts")
	a.prints("msg=standing shard=users")
	a.prints(`"no longer standing" shard=orders`)
	p.comes("b.leads")
	p.tenure("lease", "move", "orders", "a").fails("does not stand")

	reload("carts\nusers priority=7\norders\n")
	a.prints("msg=standing shard=orders")
	p.tenure("lease", "move", "orders", "a").succeeds()
	neverPrinted(t, a, `"stepping down" shard=users`)
	neverPrinted(t, a, `"stepping down" shard=carts`)
}

// The leader's checks are the clock: a standby that was polled would be demoted as often.
func TestAStandbyThatHasNotLedIsOnlyDemotedAndNeverStopped(t *testing.T) {
	p := newPair(t)
	b := p.node("b", "--check", "echo >>checks", "--position", "echo 1")
	b.prints("msg=leading")
	_, pids := p.server()
	a := p.node("a", pids+"; echo >>hooks", "--position", "echo >>hooks; echo 1", "--demote", "echo >>demotions; [ ! -e busy ]", "--stop", "touch stopped")
	a.prints("standing")
	checks := func(more int) {
		more += p.count("checks")
		eventually(t, "more checks", func() bool { return p.count("checks") >= more })
	}
	checks(2)
	before := p.count("hooks")
	checks(4)
	equal(t, p.count("hooks"), before)

	p.touch("busy")
	terminated(p, b)
	a.prints("declining.*the demote or stop hook is failing")
	tries := func() int { return p.count("hooks") + p.count("demotions") }
	before = tries()
	eventually(t, "more tries", func() bool { return tries() > before+12 })
	check(t, os.Remove(p.path("busy")))
	if a.prints("msg=leading"); p.has("stopped") {
		t.Error("it was stopped")
	}
}

func TestAHolderWhoseEpochIsNotItsTokenStepsDown(t *testing.T) {
	newPair(t).node("a", "--position", "echo 0 5").prints("stepping down.*must store TENURE_TOKEN")
}

// The new script prints the epoch 0, since the promote hook of its time stored no token.
func TestAHolderWhosePositionHookIsUpgradedUnderItLeadsOn(t *testing.T) {
	p := newPair(t)
	p.write("position", "5")
	a := p.node("a", "--max-lag=10", "--position", `cat position; [ -z "$TENURE_TOKEN" ] || echo >>readings`)
	eventually(t, "its first readings", func() bool { return p.count("readings") >= 2 })
	p.write("next", "0 5")
	check(t, os.Rename(p.path("next"), p.path("position")))
	before := p.count("readings")
	eventually(t, "more readings", func() bool { return p.count("readings") >= before+3 })
	neverPrinted(t, a, "stepping down")
}

func TestAStandbysRestartIsNoticedWhileItsShardIsLed(t *testing.T) {
	p := newPair(t)
	p.node("b", "--position", "echo 1").prints("msg=leading")
	server, pids := p.server()
	a := p.node("a", pids, "--position", "echo 1")
	a.prints("standing")
	server.kill()
	restarted, _ := p.server()
	a.prints(fmt.Sprintf(`the database has restarted.* pid=%d`, restarted.cmd.Process.Pid))
}

// The database restarts, with nothing, while hold is asking for its processes just before the promotion.
func TestADatabaseThatHasRestartedSinceItsReadingIsNotPromoted(t *testing.T) {
	p := newPair(t)
	server, _ := p.server()
	proceed := p.delayPromotions()
	a := p.node("a", "--position", "[ ! -e emptied ] && echo 9",
		"--pids", `[ -z "$TENURE_TOKEN" ] || { touch granted; while [ -e waiting ]; do sleep 0.05; done; }; cat a.pid`)
	p.comes("granted")
	p.touch("emptied")
	server.kill()
	p.server()
	proceed()
	a.prints("msg=leading|not leading.*restarted since it gave its position")
	neverPrinted(t, a, "msg=leading")
}

func TestAHoldThatIsStartedTwiceLeavesThePrimaryAlone(t *testing.T) {
	p := newPair(t)
	p.node("a").prints("msg=leading")
	second := p.node("a")
	await(t, "the second to be refused", second.Exited())
	if !p.has("a.leads") {
		t.Error("the primary was demoted")
	}
	neverPrinted(t, second, "run the same command again")
}

func TestADatabaseThatIsStillStartingIsNotStoppedAndHoldsNoOtherShardBack(t *testing.T) {
	p := newPair(t)
	p.touch("starting")
	a := p.nodeUnder(withUsers, "a", "--check-time=10m", "--promote", "true", "--demote", "[ $TENURE_SHARD = users ] || [ ! -e starting ]", "--stop", "touch stopped")
	a.prints("msg=leading shard=users")
	neverPrinted(t, a, "msg=leading shard=orders")
	check(t, os.Remove(p.path("starting")))
	if a.prints("msg=leading shard=orders"); p.has("stopped") {
		t.Error("it was stopped")
	}
}

func TestThePositionHookIsToldOfAVacancyAndTheHigherEpochWins(t *testing.T) {
	p := newPair(t)
	const stores = "echo $TENURE_TOKEN >%[1]s.epoch; ./db promote %[1]s"
	node := func(name string, offset int) *process {
		p.write(name+".epoch", "0")
		return p.node(name, "--promote", fmt.Sprintf(stores, name),
			"--position", fmt.Sprintf(`[ -z "$TENURE_VACANT" ] || touch %[1]s.vacant; printf '%%s|%[2]d\r\n\n' $(cat %[1]s.epoch)`, name, offset))
	}
	a := node("a", 5)
	a.prints("msg=leading")
	node("b", 5).prints("standing")
	node("c", 900).prints("standing")
	p.write("b.epoch", string(must(os.ReadFile(p.path("a.epoch")))))
	if p.has("b.vacant") {
		t.Error("b was told of a vacancy while a led")
	}
	killed(p, a)
	eventually(t, "a successor", func() bool { return p.has("b.leads") || p.has("c.leads") })
	if !p.has("b.leads") || !p.has("b.vacant") {
		t.Errorf("b leads: %v; it was told of the vacancy: %v", p.has("b.leads"), p.has("b.vacant"))
	}
}

func TestAHolderThatCannotFinishSteppingDownCountsAsUnled(t *testing.T) {
	p := newPair(t)
	a := p.node("a", "--ttl=60s", "--check", "[ ! -e broken ]", "--demote", "[ ! -e broken ]", "--stop", "false")
	a.prints("msg=leading")
	p.touch("broken")
	a.prints("the stop hook failed")
	eventually(t, "the shard to be unled", func() bool {
		return strings.Contains(p.tenure("lease", "list", "--unled").succeeds().stdout.String(), "orders")
	})
}

func TestAHolderKeepsTheQuorumOfItsShardsFile(t *testing.T) {
	p := newPair(t)
	p.write("shards", "orders copies=2 members=a,b\n")
	a := p.nodeUnder(withShardsFile, "a", "--position", "echo ${TENURE_TOKEN:-0} 5")
	p.node("b", "--position", "echo 0 4")
	a.prints("msg=leading")
	a.prints("the quorum is set.* copies=2")
	p.tenure("lease", "get", "orders", "--json").succeeds(`"copies":2`)
	p.write("shards", "orders\nusers\n")
	a.signal(syscall.SIGHUP)
	a.prints("the quorum is set.* copies=0")
	a.prints("msg=leading shard=users")
	if shown := p.tenure("lease", "get", "orders", "--json").succeeds().stdout.String(); strings.Contains(shown, "copies") {
		t.Errorf("the quorum stays: %s", shown)
	}
}

func TestAWatchedStandbyThatIsPromotedByHandIsDemoted(t *testing.T) {
	p := newPair(t)
	p.node("b").prints("msg=leading")
	p.node("a", "--watch-standbys").prints("standing")
	p.touch("a.leads")
	p.goes("a.leads")
}
