package store

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/core/state"
	"tenure/internal/storage/disk/disktest"
)

var (
	benchBytes = flag.Int64("state-bytes", 2<<30, "how much BenchmarkState loads")
	benchRate  = flag.Int("writes", 20_000, "how many overwrites a second it then makes")
	benchTime  = flag.Duration("for", 30*time.Second, "and for how long")
)

// Nine values in ten have 200 bytes and the tenth has 1,000, as in the main job.
const meanValue = 280

// BenchmarkState loads a state in no order, and then overwrites and reads it with a Zipf skew, while
// a log syncs on the same disk. Run it with CGO_ENABLED=0, as the server is built.
func BenchmarkState(b *testing.B) {
	d, dir := disktest.On(vfs.Default), b.TempDir()
	s, err := Create(d, dir+"/state")
	disktest.Must(b, err)
	defer s.Close()
	keys, noise := uint64(*benchBytes/meanValue), make([]byte, 1<<20)
	for i := range noise {
		noise[i] = byte(rand.Uint32())
	}
	update := func(n int, next func() uint64) {
		disktest.Must(b, s.Update(func(w state.Writer) error {
			for range n {
				w.Set(benchKey(next()), noise[rand.IntN(len(noise)-1000):][:200+rand.IntN(10)/9*800])
			}
			w.Set(state.HeadKey, nil)
			return nil
		}))
	}

	var loads, updates, reads disktest.Waits
	report, start := disktest.Cost(b), time.Now()
	for k := uint64(0); k < keys; {
		loads.Time(func() { update(200, func() uint64 { k++; return k }) })
	}
	b.ReportMetric(time.Since(start).Seconds(), "load-s")
	report("load-", *benchBytes)
	loads.Report(b, "load-")

	var others sync.WaitGroup
	stopProbe := disktest.ProbeSyncs(b, dir)
	others.Go(func() {
		zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 1, keys-1)
		eachMillisecond(func() {
			reads.Time(func() {
				if _, found, err := s.Get(benchKey(1 + zipf.Uint64())); !found {
					b.Error("a key is missing:", err)
				}
			})
		})
	})
	report, zipf := disktest.Cost(b), rand.NewZipf(rand.New(rand.NewPCG(2, 2)), 1.01, 1, keys-1)
	eachMillisecond(func() { updates.Time(func() { update(*benchRate/1000, zipf.Uint64) }) })
	others.Wait()
	stopProbe().Report(b, "sync-")
	report("", int64(len(updates)**benchRate/1000*meanValue))
	updates.Report(b, "update-")
	reads.Report(b, "read-")
	b.ReportMetric(float64(len(updates)**benchRate/1000)/benchTime.Seconds(), "writes/s")
	b.ReportMetric(float64(s.db.Metrics().DiskSpaceUsage())/(1<<20), "disk-MiB")
	start = time.Now()
	disktest.Must(b, s.Scan(nil, nil, func(_, _ []byte) bool { return true }))
	b.ReportMetric(time.Since(start).Seconds(), "scan-s")
	var u syscall.Rusage
	disktest.Must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	b.ReportMetric(float64(u.Maxrss)/1024, "peak-MiB")
}

// benchKey scatters neighbouring numbers over 120,000 shards.
func benchKey(n uint64) []byte {
	return binary.BigEndian.AppendUint64(fmt.Appendf(nil, "mshard-%06d/", n*7919%120_000), n)
}

// eachMillisecond calls f on a schedule, and catches up if it falls behind.
func eachMillisecond(f func()) {
	for start, due := time.Now(), time.Duration(0); time.Since(start) < *benchTime; due += time.Millisecond {
		time.Sleep(due - time.Since(start))
		f()
	}
}

// BenchmarkRetire deletes Harrowgate's shards' worth of keys, in updates of as many ranges as one call may name.
func BenchmarkRetire(b *testing.B) {
	const shards, keysEach, together = 120_064, 65, 256
	s, err := Create(disktest.On(vfs.Default), b.TempDir()+"/state")
	disktest.Must(b, err)
	defer s.Close()
	each := func(do func(w state.Writer, shard int) error) {
		for first := 0; first < shards; first += together {
			disktest.Must(b, s.Update(func(w state.Writer) (err error) {
				for i := 0; i < together && err == nil; i++ {
					err = do(w, first+i)
				}
				return err
			}))
		}
	}
	for b.Loop() {
		b.StopTimer()
		each(func(w state.Writer, shard int) error {
			for key := range keysEach {
				w.Set(fmt.Append(nil, "m", shard, "/", key), make([]byte, 256))
			}
			return nil
		})
		disktest.Must(b, s.Flush())
		b.StartTimer()
		each(func(w state.Writer, shard int) error {
			return w.DeleteRange(fmt.Append(nil, "m", shard, "/"), fmt.Append(nil, "m", shard, "0"))
		})
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*shards), "µs/shard")
}
