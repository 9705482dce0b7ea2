package store

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica/comparison"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/process/hugepages"
	"tenure/internal/storage/disk/disktest"
)

// BenchmarkStart opens the largest fleet's store and loads it into fresh memory, as a server's start does. Each shard has three candidates.
func BenchmarkStart(b *testing.B) {
	hugepages.Use(min(math.MaxInt, 8<<30)) // As a server does.
	d, dir := disktest.On(vfs.Default), b.TempDir()+"/state"
	s, err := Create(d, dir)
	disktest.Must(b, err)
	disktest.Must(b, s.Update(func(w state.Writer) error {
		storeFleet(w)
		return state.Found(w, &pb.Configuration{ClusterId: "bench", Number: 1})
	}))
	disktest.Must(b, s.Close())
	for b.Loop() {
		b.StopTimer()
		debug.FreeOSMemory()
		b.StartTimer()
		s, err := Open(d, dir)
		disktest.Must(b, err)
		m, err := state.Load(s.Bulk())
		disktest.Must(b, err)
		if m.Leases.Leases() != fleetShards || len(m.Leases.Shard(1).Candidates) != 3 {
			b.Fatalf("it has %d leases", m.Leases.Leases())
		}
		disktest.Must(b, s.Close())
	}
}

// BenchmarkDigest hashes the largest fleet's store, one slice at a time.
func BenchmarkDigest(b *testing.B) {
	s, err := Create(disktest.On(vfs.Default), b.TempDir()+"/state")
	disktest.Must(b, err)
	defer s.Close()
	disktest.Must(b, s.Update(func(w state.Writer) error {
		storeFleet(w)
		return state.Found(w, &pb.Configuration{ClusterId: "bench", Number: 1})
	}))
	disktest.Must(b, s.Flush())
	b.ReportAllocs()
	from := ""
	for b.Loop() {
		view := s.View()
		_, from, err = state.Digest(view, from, comparison.SliceBytes)
		disktest.Must(b, err)
		view.Close()
	}
}

func storeFleet(w state.Writer) {
	stands := make([][]*pb.Candidacy, fleetNodes)
	for token, shard := range rand.Perm(fleetShards) {
		holder := token * fleetNodes / fleetShards // An accept's tokens are consecutive.
		w.Set([]byte("s"+shardName(shard)), wire.Encode(&wire.Shard{
			Name: shardName(shard), Token: uint64(1 + token), Holder: nodeName(holder), Incarnation: 1, TtlNs: 3e9,
			Address: "10.100.100.100:5432", RequestId: rand.Uint64(), MovedAt: 1 << 22,
		}))
		for _, node := range []int{holder, holder + 1 + rand.IntN(5000), holder + 10_000 + rand.IntN(5000)} {
			stands[node%fleetNodes] = append(stands[node%fleetNodes], &pb.Candidacy{Shard: shardName(shard), Priority: 1})
		}
	}
	for node, all := range stands {
		w.Set([]byte("n"+nodeName(node)), wire.Encode(&wire.Node{Name: nodeName(node), Incarnation: 1, Address: "10.100.100.100:5432"}))
		page := &wire.CandidacyPage{Node: nodeName(node)}
		for page.Candidacies = range slices.Chunk(all, 128) {
			w.Set(binary.BigEndian.AppendUint32([]byte("t"+page.Node+"\x00"), page.Page), wire.Encode(page))
			page.Page++
		}
	}
}
