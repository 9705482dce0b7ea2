package raftlog

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/core/hosting"
	"tenure/internal/storage/disk/disktest"
)

// An arrival is an entry that is offered to the log some time after the start.
type arrival struct {
	at   time.Duration
	size int
}

// unevenTraffic is 30 s of Poisson arrivals, 1,000 a second. They average 7 KB, but 60 KB for one second
// in five, and one in 3,000 has 4 MB.
func unevenTraffic() (arrivals []arrival) {
	random := rand.New(rand.NewPCG(1, 2))
	for at := time.Duration(0); at < 30*time.Second; at += time.Duration(random.ExpFloat64() * float64(time.Millisecond)) {
		mean := 7_000.0
		if at/time.Second%5 == 4 {
			mean = 60_000
		}
		size := int(random.ExpFloat64() * mean)
		if random.IntN(3000) == 0 {
			size = 4 << 20
		}
		arrivals = append(arrivals, arrival{at, size})
	}
	return arrivals
}

// BenchmarkUnevenTraffic syncs whatever has arrived as one group, while the log is trimmed to 64 MB and
// read from behind. An entry's wait runs from its arrival. Every 5,000th is a new leader's, and replaces the last.
func BenchmarkUnevenTraffic(b *testing.B) {
	d, dir := disktest.On(vfs.Default), b.TempDir()
	must(b, Create(d, dir))
	l, err := Open(d, dir)
	must(b, err)
	defer l.Close()
	var (
		arrivals, noise = unevenTraffic(), make([]byte, 4<<20)
		waits, syncs    disktest.Waits
		elections       disktest.Waits
		last            atomic.Uint64
		done            atomic.Bool
		behind          sync.WaitGroup
		term            = uint64(1)
		bytes           int64
	)
	rand.NewChaCha8([32]byte{}).Read(noise)
	behind.Go(func() {
		for ; !done.Load(); time.Sleep(time.Second) {
			base, err := l.Trim(hosting.Retention{Flushed: last.Load(), Needed: last.Load(), Keep: 64 << 20})
			if err == nil {
				_, err = l.Read(base.Index+1, 1<<20)
			}
			if err != nil {
				b.Error(err)
			}
		}
	})
	write := func(group []arrival) {
		var entries []*raftpb.Entry
		for i, a := range group {
			entries = append(entries, &raftpb.Entry{Index: new(last.Load() + 1 + uint64(i)), Term: &term, Data: noise[:a.size]})
			bytes += int64(a.size)
		}
		must(b, l.Append(&raftpb.HardState{Term: &term, Commit: new(max(last.Load(), 1) - 1)}, entries, true))
		last.Add(uint64(len(group)))
	}
	report, start := disktest.Cost(b), time.Now()
	for len(arrivals) > 0 {
		time.Sleep(arrivals[0].at - time.Since(start))
		n, began := 1, time.Since(start)
		for n < len(arrivals) && arrivals[n].at <= began {
			n++
		}
		if last.Load()/5000 >= term {
			term++
			last.Store(last.Load() - 1)
			elections.Time(func() { write(arrivals[:n]) })
		} else {
			syncs.Time(func() { write(arrivals[:n]) })
		}
		for _, a := range arrivals[:n] {
			waits = append(waits, time.Since(start)-a.at)
		}
		arrivals = arrivals[n:]
	}
	report("", bytes)
	done.Store(true)
	behind.Wait()
	syncs.Report(b, "sync-")
	waits.Report(b, "wait-")
	elections.Report(b, "election-")
}
