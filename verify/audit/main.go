// Audit checks Tenure's promises from outside. It was written from the contract and the documents alone,
// and shares no code with the lab or the judge but what starts a process, so that a misreading in one is not repeated in the other.
//
// It runs real servers in a network namespace of its own (cluster.go), breaks and reshapes them (script.go)
// while nodes work and misbehave (nodes.go, library.go, scribe.go, acceptors.go, impostors.go and others), and records
// every call (caller.go). Then it holds the record against each promise (checks.go). A check passes only if it met some
// cases, found no violation, and does find one in each forged copy of the record. See docs/evidence/testing.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"

	"tenure/verify/rig"
)

var (
	seed = flag.Uint64("seed", 1, "chooses the faults; the calls and their interleaving are the machine's")
	// Harsh rounds gain sick leaders: they found one that stayed for over 2 s. They are off because on a busy machine they fail a sound
	// system. Turn them on, on a quiet one, after a change to elections. The runs are in journal/runs/audit.md.
	harsh   = flag.Int("harsh", 0, "rounds of throttling and packet loss to add, which need a quiet machine")
	program = flag.String("tenure", "bin/tenure", "the program to audit")
	// A next build gains servers of mixed builds in every fault, and then healing and an upgrade. It is off because CI has no time to make
	// that build. Give one after a change to versions or to healing. See journal/proof/audit-of-upkeep.md.
	next = flag.String("next", "", "a program of the next version, as from verify/next/build; adds healing and an upgrade")
	keep = flag.Bool("keep", false, "leave the record of a run that passes too")
	out  = flag.String("out", "out/audit", "where to leave the record and the servers' logs, under the seed")
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	if os.Getpid() != 1 {
		os.Exit(isolate())
	}
	must(rig.LoopbackUp())
	dir := filepath.Join(*out, fmt.Sprint(*seed))
	must(os.RemoveAll(dir))
	must(os.MkdirAll(dir, 0o755))
	r := play(dir)
	if *next != "" {
		checks = append(checks, upkeepChecks...)
	}
	passed := judge(r)
	if !passed || *keep { // It is some hundreds of megabytes, and writing those would hold up the syncs of whatever runs beside us.
		must(r.save(filepath.Join(dir, "record.txt")))
	}
	if !passed {
		log.Fatalf("FAIL: seed %d; the record and the logs are in %s", *seed, dir)
	}
	log.Printf("PASS: seed %d", *seed)
}

// isolate runs the audit again in new namespaces, where its firewall harms nobody and no server outlives it.
func isolate() int {
	cmd := exec.Command("/proc/self/exe", os.Args[1:]...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET | syscall.CLONE_NEWPID,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	must(cmd.Start())
	if cmd.Wait() != nil {
		return 1
	}
	return 0
}

// play runs the script under load, and returns what was seen.
func play(dir string) *record {
	// On few cores, marking the record takes seconds. Goroutines that the network wakes then queue for the CPU, while the watch for
	// stalls, which a timer wakes, goes ahead of them and sees nothing. So garbage is left alone for as long as it fits, which is about
	// one run. See journal/bugs/loosened-tests.md.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(10 << 30))
	r := &recorder{}
	r.calls = make([]call, 0, 2<<20) // To grow, it would hold every caller at its lock for a third of a second, unseen by that watch too.
	c := newCluster(r, dir)
	defer c.destroy()
	operator := newCaller(c, "operator", "operator", byGRPC)
	stopWatchers := startWatchers(c)
	scribe := newScribe(c)
	for i := range steadyNodes {
		defer holdSteadily(c, i).Drop()
	}

	ctx, stop := context.WithCancel(context.Background())
	dozing := newOnlooker(c, sleeper)
	var load sync.WaitGroup
	load.Go(func() { r.timeStalls(ctx, "scheduler", func() {}) })
	load.Go(func() { r.timeStalls(ctx, "disk", syncer(filepath.Join(dir, "sync"))) })
	for _, work := range append(workers(ctx, operator, scribe), dozing.doze) {
		load.Go(func() { work(ctx) })
	}
	s, start := script{cluster: c, operator: operator, scribe: scribe, rand: rand.New(rand.NewPCG(*seed, 0))}, now()
	s.play()
	loaded := span{start, now()}
	stop()
	load.Wait()

	s.killAll()
	scribe.readBack()
	s.history()
	newLibraryNode(c, 0).joinByStateFile(c.stateFile(0))
	dozing.wake() // Meanwhile the watchers hear of the last grant.
	stopWatchers()
	seen := r.copy()
	seen.loaded = loaded
	return seen
}

// workers returns what runs beside the script. The bidders stand before any intruder asks for their shards.
func workers(ctx context.Context, operator caller, s scribe) []func(context.Context) {
	c := operator.cluster
	sweeper := newOnlooker(c, "sweeper")
	all := []func(context.Context){s.pester, c.readStateFiles, sweeper.beat, sweeper.sweep, newSteward(operator).work,
		func(ctx context.Context) { meddle(ctx, operator) }, func(ctx context.Context) { revoke(ctx, operator) },
		func(ctx context.Context) { trespass(ctx, s) }, func(ctx context.Context) { plan(ctx, operator) }}
	for i := range plainNodes {
		all = append(all, newPlainNode(c, i).work)
	}
	for i := range keepers {
		all = append(all, newKeeper(c, i).work)
	}
	for i := range pollers {
		all = append(all, newPoller(c, i).work)
	}
	for i := range libraryNodes {
		all = append(all, newLibraryNode(c, i).work)
	}
	for i := range bidders {
		lasting, restless := newBidder(ctx, c, fmt.Sprint("bidder", i), offeredShards), newBidder(ctx, c, fmt.Sprint("restless", i), restlessShards)
		all = append(all, lasting.beat, lasting.presume(offeredShards), restless.beat, restless.presume(restlessShards), restless.restart)
	}
	for _, name := range replicaNames {
		all = append(all, newReplica(c, name)...)
	}
	return slices.Concat(all, bereave(ctx, operator), intruders(operator))
}

func must(err error) {
	if err != nil {
		log.Fatal("the audit cannot go on: ", err)
	}
}

func pick[T any](from []T) T { return from[rand.IntN(len(from))] }
