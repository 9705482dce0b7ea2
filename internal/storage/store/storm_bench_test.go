package store

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/process/hugepages"
	"tenure/internal/storage/disk/disktest"
)

const (
	fleetShards = 2_000_000
	fleetNodes  = 20_000
)

// BenchmarkStorm stores the loss of a third of the largest fleet: its expiries in one second and its grants in the next, beside 20,000
// writes a second. The cost is the whole process's, until Pebble has flushed and compacted what it was given.
func BenchmarkStorm(b *testing.B) {
	b.Run("alone", func(b *testing.B) { storm(b, false) })
	b.Run("while new holders list their metadata", func(b *testing.B) { storm(b, true) })
}

func storm(b *testing.B, lists bool) {
	const lost, steps = fleetShards / 3, 1000
	f := newBenchFleet(b)
	names := make([]string, fleetShards) // As far apart as a table's.
	for shard := range names {
		names[shard] = shardName(shard)
	}
	updates, shards := f.puts(2*steps, 20), rand.Perm(fleetShards)[:lost]
	for i, shard := range shards {
		vacant, held := updates[i*steps/lost], updates[steps+i*steps/lost]
		record := heldRecord(shard)
		record.Name = names[shard]
		held.Shards = append(held.Shards, lease.RecordOf(record))
		vacant.Shards = append(vacant.Shards, lease.RecordOf(&wire.Shard{Name: names[shard], MovedAt: record.MovedAt}))
	}
	var waits disktest.Waits
	var lister sync.WaitGroup
	report := f.measure()
	start := time.Now()
	lister.Go(func() {
		for i := 0; lists && time.Since(start) < 2*steps*time.Millisecond; i++ {
			_, err := state.Query(f.Paged(time.Second), pb.CallOf(&pb.ListMetaRequest{Shard: names[shards[i]]}))
			if err != nil && !errors.Is(err, ErrBusy) {
				b.Error(err)
			}
			time.Sleep(time.Millisecond)
		}
	})
	for step, u := range updates {
		due := start.Add(time.Duration(step) * time.Millisecond)
		time.Sleep(time.Until(due))
		f.store(u)
		waits = append(waits, time.Since(due))
	}
	lister.Wait()
	report(2 * lost)
	waits.Report(b, "late-")
}

// BenchmarkWrites stores puts of 256 bytes as fast as it can, with a Zipf skew, beside the largest fleet's shards.
func BenchmarkWrites(b *testing.B) {
	const updates, each = 8000, 250
	f := newBenchFleet(b)
	writes := f.puts(updates, each)
	report := f.measure()
	start := time.Now()
	for _, u := range writes {
		f.store(u)
	}
	b.ReportMetric(updates*each/time.Since(start).Seconds(), "writes/s")
	report(updates * each)
}

type benchFleet struct {
	*testing.B
	*Store
	storer *state.Storer
}

func shardName(n int) string { return fmt.Sprintf("shard-%07d", n) }
func nodeName(n int) string  { return fmt.Sprintf("node-%05d", n%fleetNodes) }

func heldRecord(shard int) *wire.Shard {
	return &wire.Shard{
		Name: shardName(shard), Token: uint64(1<<22 + shard), Holder: nodeName(rand.Int()), Incarnation: 10_000, TtlNs: 3e9,
		Address: "10.100.100.100:5432", RequestId: rand.Uint64(), MovedAt: 1 << 22,
	}
}

func newBenchFleet(b *testing.B) benchFleet {
	hugepages.Use(min(math.MaxInt, 8<<30)) // As a server does.
	s, err := Create(disktest.On(vfs.Default), b.TempDir()+"/state")
	disktest.Must(b, err)
	b.Cleanup(func() { s.Close() })
	f := benchFleet{b, s, state.NewStorer()}
	for first := 0; first < fleetShards; first += 1000 {
		u := &state.Update{Head: &wire.Head{}}
		for shard := first; shard < first+1000; shard++ {
			u.Shards = append(u.Shards, lease.RecordOf(heldRecord(shard)))
		}
		f.store(u)
	}
	for _, u := range f.puts(fleetNodes/100, 1000) { // So that the Storer has met the nodes.
		f.store(u)
	}
	f.settle()
	return f
}

var lastRequest uint64

func (f benchFleet) puts(updates, each int) (all []*state.Update) {
	zipf, value := rand.NewZipf(rand.New(rand.NewPCG(1, lastRequest)), 1.01, 1, 7_000_000), make([]byte, 256)
	for range updates {
		u := &state.Update{Head: &wire.Head{}}
		for range each {
			lastRequest++
			key := zipf.Uint64()
			shard := int(key * 7919 % fleetShards)
			put := &pb.PutRequest{
				Shard: shardName(shard), Key: fmt.Sprint("key-", key), Value: value,
				Node: nodeName(shard), Incarnation: 1, RequestId: lastRequest, SettledBelow: lastRequest,
			}
			u.Writes = append(u.Writes, state.Write{Call: &pb.Call{Request: &pb.Call_Put{Put: put}}, Revision: lastRequest, Awaited: true})
		}
		all = append(all, u)
	}
	return all
}

func (f benchFleet) store(u *state.Update) {
	disktest.Must(f, f.Update(func(w state.Writer) error {
		_, err := f.storer.Store(w, u)
		return err
	}))
}

// settle returns once Pebble has nothing left to do.
func (f benchFleet) settle() {
	disktest.Must(f, f.Flush())
	for quiet := 0; quiet < 3; time.Sleep(50 * time.Millisecond) {
		quiet++
		if f.db.Metrics().Compact.NumInProgress > 0 {
			quiet = 0
		}
	}
}

func (f benchFleet) measure() (report func(changes int)) {
	usage := func() (cpu, garbage float64) {
		var u syscall.Rusage
		var m runtime.MemStats
		disktest.Must(f, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
		runtime.ReadMemStats(&m)
		return float64(u.Utime.Nano() + u.Stime.Nano()), float64(m.TotalAlloc)
	}
	runtime.GC()
	cpuBefore, garbageBefore := usage()
	return func(changes int) {
		cpu, _ := usage()
		f.ReportMetric((cpu-cpuBefore)/float64(changes), "meanwhile-cpu-ns/change")
		f.settle()
		cpu, garbage := usage()
		f.ReportMetric((cpu-cpuBefore)/float64(changes), "cpu-ns/change")
		f.ReportMetric((garbage-garbageBefore)/float64(changes), "garbage-B/change")
	}
}
