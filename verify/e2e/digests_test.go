//go:build linux

package e2e

import (
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/core/state"
	"tenure/internal/storage/disk/disktest"
	"tenure/internal/storage/store"
)

func TestAServerWhoseStoreWasChangedStopsAndSaysSo(t *testing.T) {
	c := newCluster(t).founded()
	c.settles(c.servers...)
	_, lease := c.holder("n", time.Minute)
	verify := c.keepWriting(lease)
	_, others := c.roles()
	wrong := others[0]
	wrong.signal(syscall.SIGTERM)
	wrong.succeeds()
	s := must(store.Open(disktest.On(vfs.Default), filepath.Join(wrong.dir, "data", "state")))
	check(t, s.Update(func(w state.Writer) error { w.Set([]byte("mn\x00planted"), []byte("12345678value")); return nil }))
	check(t, s.Close())
	wrong.start()

	wrong.prints("setting this server's data aside.*its state differs from that of a majority")
	c.comesToSay("the state of " + wrong.name + " has differed")
	c.settles(c.servers...)
	others[1].comesToCount("tenure_differing_servers 1")
	c.tenure("cluster", "transfer", wrong.name).succeeds()
	c.tenure("meta", "get", "n", "planted").fails()
	verify()
	stillHeld(t, lease)
}
