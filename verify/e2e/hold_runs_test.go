//go:build linux

package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"tenure/internal/network/certs"
)

// These tie what hold reads to the run of the database that it was read from.

// offsetInFile starts a node whose position is in the file NAME.offset.
func (p pair) offsetInFile(name string, offset int, flags ...string) *process {
	p.write(name+".offset", fmt.Sprint(offset))
	node := p.node(name, append([]string{"--ordered", "--position", "cat " + name + ".offset"}, flags...)...)
	node.prints("standing")
	return node
}

func (p pair) waitsBecause(pattern string) {
	p.t.Helper()
	eventually(p.t, "the shard to wait because "+pattern, func() bool {
		lease := p.call("lease/get", object{"shard": "orders", "explain": true})
		if lease["holder"] == "b" {
			p.t.Fatal("b has the shard, and lacks writes")
		}
		return strings.Contains(fmt.Sprint(lease["why_unled"]), pattern)
	})
}

func TestAnOrderlyStopAfterALapseGivesTheLastPosition(t *testing.T) {
	p := newPair(t)
	a := p.offsetInFile("a", 9, "--ttl=6s")
	a.prints("msg=leading")
	p.offsetInFile("b", 1, "--ttl=60s")
	p.write("a.offset", "47")
	mend := p.lapse(a, "not leading")
	terminated(p, a)
	mend()
	if a.exitCode() != 0 {
		t.Skip("the servers took longer than a ttl to come back, so it could not release")
	}
	p.waitsBecause("47")
}

func TestALeaseDoesNotResumeOnADatabaseThatHasLostWritesUnseen(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		offset, leader string
	}{"it has lost writes": {"3", "b"}, "it is whole": {"9", "a"}} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			a := p.offsetInFile("a", 1, "--ttl=6s")
			a.prints("msg=leading")
			b := p.offsetInFile("b", 8, "--ttl=60s")
			p.write("a.offset", "9")
			mend := p.lapse(a, "not leading")
			p.write("a.offset", test.offset)
			if mend(); test.leader == "a" {
				a.prints("(?s)msg=leading.*msg=leading")
				return
			}
			b.prints("msg=leading")
		})
	}
}

func TestAShardOutsideTheCertificateCostsOnlyItself(t *testing.T) {
	p := pair{newCluster(t).secured().founded()}
	p.write("shards", "carts\norders/1\n")
	a := p.hold(withShardsFile, "a", "--promote=true", "--demote=true", "--stop=true",
		"--certs", p.issue(certs.Request{Role: certs.Node, Name: "a", Prefixes: []string{"orders/"}}))
	a.prints("msg=leading shard=orders/1")
	a.prints("shard=carts.*FORBIDDEN")
	a.signal(syscall.SIGHUP)
	a.prints("keeping the shards in use.*carts.*certificate is only for")
}

// The quorum's other members have not both answered, so only a final position would let b lead.
func TestThePositionOfADatabaseThatEndedInItsDemotionIsNotFinal(t *testing.T) {
	p := newPair(t)
	database := start(t, exec.Command("sleep", "600"))
	pid := fmt.Sprint(database.cmd.Process.Pid)
	a := p.offsetInFile("a", 5, "--ttl=60s", "--pids", "echo "+pid, "--demote", `test -z "$TENURE_TOKEN" || { kill `+pid+`; while grep -qv ') Z' /proc/`+pid+`/stat; do sleep 0.01; done; true; }`)
	a.prints("msg=leading")
	p.offsetInFile("b", 5, "--ttl=60s")
	c := p.offsetInFile("c", 5, "--ttl=60s")
	p.tenure("lease", "quorum", "orders", "--copies=2", "a", "b", "c").succeeds()
	p.write("c.offset", "7")
	c.freeze()
	terminated(p, a)
	a.succeeds()
	p.waitsBecause("quorum")
	c.thaw()
	c.prints("msg=leading")
}
