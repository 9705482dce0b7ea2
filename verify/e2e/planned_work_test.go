//go:build linux

package e2e

import (
	"os"
	"strings"
	"testing"
)

func TestPlannedWorkFailsIfTheNextNodeNeverLeads(t *testing.T) {
	t.Parallel()
	for command, why := range map[string]string{"node drain a": "stranded|no other node has taken", "lease move orders b": "without leading|no longer moving"} {
		t.Run(command, func(t *testing.T) {
			p := newPair(t)
			p.node("a").prints("msg=leading")
			p.node("b", "--promote", "sleep 1 && false").prints("standing")
			p.tenure(strings.Fields(command)...).fails(why)
		})
	}
}

func TestResumeWaitsForAHolderThatIsRestarting(t *testing.T) {
	p := newPair(t)
	a := p.node("a")
	a.prints("msg=leading")
	b := p.node("b")
	b.prints("standing")
	p.tenure("lease", "pause", "orders", "--for", "10m").succeeds()
	terminated(p, a)
	p.goes("a.leads")
	a.succeeds()
	p.node("a", "--position", "cat ready").prints("declining")
	resume := p.tenure("lease", "resume", "orders")
	resume.prints("waiting for holders")
	check(t, os.WriteFile(p.path("ready"), []byte("1"), 0o600))
	resume.succeeds()
	p.comes("a.leads")
	if strings.Contains(b.stderr.String(), "token=") {
		t.Error("the restart was a failover")
	}
}

func TestRebalancingDeposesNoPrimaryThatGivesNoPosition(t *testing.T) {
	p := newPair(t)
	a := p.node("a", "--position", "! [ -e a.leads ] && echo 9 || { echo >> asked; false; }", "--check", "echo >> checked")
	a.prints("msg=leading")
	p.node("b", "--position", "echo 1", "--priority", "1").prints("standing")
	lines := func(name string) int {
		text, _ := os.ReadFile(p.path(name))
		return len(text)
	}
	for lines("asked") < 3 {
		p.tenure("lease", "rebalance").fails("")
	}
	checked := lines("checked")
	eventually(t, "two more checks, or a demotion", func() bool {
		return lines("checked") >= checked+2 || strings.Contains(a.stderr.String(), "cannot be kept")
	})
	if strings.Contains(a.stderr.String(), "cannot be kept") {
		t.Error("the primary stepped down for a bound that nobody had asked for")
	}
}
