//go:build linux

package e2e

import (
	"os"
	"strings"
	"testing"
	"time"

	"tenure/verify/known"
)

// soon reports whether something happens within a few seconds. Only a mark may depend on that, and never a verdict.
func soon(happened func() bool) bool {
	for deadline := time.Now().Add(3 * time.Second); !happened(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func (p *process) hasSaid(text string) bool { return strings.Contains(p.stderr.String(), text) }

// The hook makes no check of the offered position, and there is no --pids.
func TestAWinnerThatLosesItsTailUnseenDoesNotLead(t *testing.T) {
	p := newPair(t)
	bug := known.Sometimes(t, "restart-in-a-promotion")
	node := func(name, before string) *process {
		p.write(name+".epoch", "0")
		p.write(name+".offset", "9")
		return p.node(name, "--ttl=60s", "--promote", before+"echo $TENURE_TOKEN >"+name+".epoch", "--position", "echo $(cat "+name+".epoch "+name+".offset)")
	}
	proceed := p.delayPromotions()
	a := node("a", "touch promoting; while [ -e waiting ]; do sleep 0.05; done; ")
	p.comes("promoting")
	node("b", "").prints("standing")
	p.write("a.offset", "3")
	proceed()
	if a.prints("msg=leading|stepping down"); a.hasSaid("msg=leading") {
		bug.Errorf("a leads at 3, though it offered 9 and b has 9")
	}
}

func TestAPrimaryThatRestartsAsAStandbyGivesUpItsLease(t *testing.T) {
	p := newPair(t)
	bug := known.Sometimes(t, "restarted-primary-stays-primary")
	first, pids := p.server()
	a := p.node("a", pids, "--ttl=60s")
	a.prints("msg=leading")
	p.successor()
	p.server()
	first.kill()
	os.Remove(p.path("a.leads"))
	if !soon(func() bool { return a.hasSaid("stepping down") }) {
		bug.Errorf("--pids names another process, and a keeps the lease while nobody leads")
	}
}

func TestAStandbyThatHangsIsNoSuccessor(t *testing.T) {
	p := newPair(t)
	bug := known.Sometimes(t, "health-misses-dead-replicas")
	p.offsetInFile("a", 5, "--ttl=60s").prints("msg=leading")
	p.node("b", "--ordered", "--position", "sleep 600").prints("standing")
	if !soon(func() bool { return p.tenure("node", "can-stop", "a").exitCode() != 0 }) {
		bug.Errorf("a may be stopped, though b would never give a position")
	}
}

// The hook takes longer than the ttl, and less than the 15 s that it is allowed.
func TestAnOrderlyStopWaitsForASlowPosition(t *testing.T) {
	p := newPair(t)
	bug := known.Sometimes(t, "sigterm-gives-a-position-no-time")
	a := p.node("a", "--ordered", "--position", "[ ! -e slow ] || sleep 8; echo 5")
	a.prints("msg=leading")
	p.offsetInFile("b", 5)
	p.touch("slow")
	terminated(p, a)
	if a.exitCode(); !soon(func() bool { return p.has("b.leads") }) {
		bug.Errorf("it is unled beside a standby with every write: %v", p.call("lease/get", object{"shard": "orders"})["why_unled"])
	}
}

// With --stop-is-final the watchdog releases at once.
func TestAShardFailsOverSoonAfterItsPromotionIsKilled(t *testing.T) {
	p := newPair(t)
	bug := known.Sometimes(t, "hung-promotion-waits")
	a := p.node("a", "--ttl=60s", "--promote", "touch promoting; exec sleep 600")
	p.comes("promoting")
	p.successor()
	if killed(p, a); !soon(func() bool { return p.has("b.leads") }) {
		bug.Errorf("b waits for a promotion of which nothing is left")
	}
}

func TestAPrimaryThatIsOnlySlowStays(t *testing.T) {
	p := newPair(t)
	bug := known.Sometimes(t, "busy-primary-is-deposed")
	a := p.node("a", "--ttl=60s", "--check-time=1s", "--check", "[ ! -e busy ] || sleep 2")
	a.prints("msg=leading")
	if p.touch("busy"); soon(func() bool { return a.hasSaid("stepping down") }) {
		bug.Errorf("it is deposed, though each check would pass")
	}
}

func TestReignsOutlastTheirWatchdog(t *testing.T) {
	p := newPair(t)
	bug := known.Sometimes(t, "one-watchdog-ends-all")
	a := p.nodeUnder(withUsers, "a", "--ttl=60s")
	a.prints("msg=leading shard=users")
	a.prints("msg=leading shard=orders")
	if killedBelow("tenure watchdog")(p, a); soon(func() bool { return strings.Count(a.stderr.String(), "stepping down") >= 2 }) {
		bug.Errorf("both have ended")
	}
}

func TestAQuickRestartInAPauseCostsNoFailover(t *testing.T) {
	p := newPair(t)
	bug := known.Sometimes(t, "resume-outruns-the-check")
	p.offsetInFile("a", 5, "--ttl=60s", "--check", "test -e a.leads").prints("msg=leading")
	p.offsetInFile("b", 5)
	p.tenure("lease", "pause", "orders", "--for", "10m").succeeds()
	os.Remove(p.path("a.leads"))
	if p.tenure("lease", "resume", "orders").exitCode() == 0 && soon(func() bool { return p.has("b.leads") }) {
		bug.Errorf("it has failed over")
	}
}

func TestTheShippedHealthPortIsNotOnEveryInterface(t *testing.T) {
	if bug := known.Bug(t, "health-port-is-open"); strings.Contains(string(must(os.ReadFile("../../deploy/hold.env"))), "\nTENURE_HEALTH_LISTEN=:") {
		bug.Errorf("hold.env names no address for it")
	}
}
