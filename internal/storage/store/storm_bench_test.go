package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/hugepages"
	"tenure/internal/storage/disk/disktest"
)

const (
	fleetShards = 2_000_000
	fleetNodes  = 20_000
)

// BenchmarkStorm stores the loss of a third of the largest fleet: its expiries in one second and its grants in the next, beside 20,000
// writes a second. The cost is the whole process's, until Pebble has flushed and compacted what it was given.
func BenchmarkStorm(b *testing.B) {
	const lost, steps = fleetShards / 3, 1000
	f := newBenchFleet(b)
	vacant, held := make([][]byte, lost), make([][]byte, lost)
	keys := make([][]byte, lost)
	for i, shard := range rand.Perm(fleetShards)[:lost] {
		keys[i] = []byte("s" + shardName(shard))
		vacant[i] = wire.Encode(&wire.Shard{Name: shardName(shard), MovedAt: 1 << 22})
		held[i] = heldRecord(shard)
	}
	writes := f.puts(2*steps, 20)
	var waits disktest.Waits
	report := f.measure()
	start := time.Now()
	for step := range 2 * steps {
		due := start.Add(time.Duration(step) * time.Millisecond)
		time.Sleep(time.Until(due))
		records, part := [][][]byte{vacant, held}[step/steps], step%steps
		f.store(writes[step], func(w state.Writer) {
			for i := part * lost / steps; i < (part+1)*lost/steps; i++ {
				w.Set(keys[i], records[i])
			}
		})
		waits = append(waits, time.Since(due))
	}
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
		f.store(u, func(state.Writer) {})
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

func heldRecord(shard int) []byte {
	return wire.Encode(&wire.Shard{
		Name: shardName(shard), Token: uint64(1<<22 + shard), Holder: nodeName(rand.Int()), Incarnation: 10_000, TtlNs: 3e9,
		Address: "10.100.100.100:5432", RequestId: rand.Uint64(), MovedAt: 1 << 22,
	})
}

func newBenchFleet(b *testing.B) benchFleet {
	hugepages.Use(min(math.MaxInt, 8<<30)) // As a server does.
	s, err := Create(disktest.On(vfs.Default), b.TempDir()+"/state")
	disktest.Must(b, err)
	b.Cleanup(func() { s.Close() })
	f := benchFleet{b, s, state.NewStorer()}
	for first := 0; first < fleetShards; first += 1000 {
		f.store(&state.Update{Head: &wire.Head{}}, func(w state.Writer) {
			for shard := first; shard < first+1000; shard++ {
				w.Set([]byte("s"+shardName(shard)), heldRecord(shard))
			}
		})
	}
	for _, u := range f.puts(fleetNodes/100, 1000) { // So that the Storer has met the nodes.
		f.store(u, func(state.Writer) {})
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

func (f benchFleet) store(u *state.Update, more func(state.Writer)) {
	disktest.Must(f, f.Update(func(w state.Writer) error {
		more(w)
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
