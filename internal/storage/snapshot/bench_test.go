package snapshot

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/state"
	"tenure/internal/storage/datadir"
	"tenure/internal/storage/disk/disktest"
)

// BenchmarkTransfer brings 2 GB of state over loopback at several rates, beside a log's syncs. The
// yardstick is cp and sync of the same files.
func BenchmarkTransfer(b *testing.B) {
	d, root := disktest.On(vfs.Default), b.TempDir()
	dir, err := datadir.Open(d, root)
	must(b, err)
	defer dir.Close()
	must(b, dir.Found(func(w state.Writer) error { return state.Found(w, &pb.Configuration{ClusterId: "bench", Number: 1}) }))
	for value, written := make([]byte, 280), 0; written < 2<<30; written += 1000 * len(value) {
		must(b, dir.Store().Update(func(w state.Writer) error {
			for range 1000 {
				w.Set(binary.BigEndian.AppendUint64(nil, rand.Uint64()), value)
			}
			return nil
		}))
	}
	// Every run gets the same files, and the store's compactions end before the first.
	_, err = dir.Checkpoint(root+"/frozen", 0)
	must(b, err)
	must(b, dir.Discard())
	source := NewSource(d, dir.ScratchDir(), frozen{dir, root + "/frozen"})
	defer source.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(b, err)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go source.Serve(conn)
		}
	}()

	measure := func(name string, transfer func(to string) error) {
		b.Run(name, func(b *testing.B) {
			stop := disktest.ProbeSyncs(b, b.TempDir())
			must(b, transfer(b.TempDir()))
			b.StopTimer()
			stop().Report(b, "sync-")
		})
	}
	measure("cp", func(to string) error {
		return exec.Command("sh", "-c", `cp -r "$0"/frozen/. "$1" && sync "$1"/*`, root, to).Run()
	})
	dial := func(_ context.Context, address string) (net.Conn, error) { return net.Dial("tcp", address) }
	for _, rate := range []int64{0, 500} {
		measure(fmt.Sprintf("MiBps=%d", rate), func(to string) error {
			_, err := NewFetcher(d, to, dial, rate<<20).Fetch(b.Context(), []string{listener.Addr().String()}, 0)
			return err
		})
	}
}

// frozen is a State whose every checkpoint links to the same files.
type frozen struct {
	*datadir.Dir
	files string
}

func (f frozen) Checkpoint(dir string, _ uint64) (uint64, error) {
	return 1, exec.Command("cp", "-rl", f.files, dir).Run()
}
