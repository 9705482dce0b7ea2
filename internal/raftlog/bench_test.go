package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/disk/disktest"
	"tenure/internal/raftlog/logbench"
)

func BenchmarkUnevenTraffic(b *testing.B) {
	d, dir := disktest.On(vfs.Default), b.TempDir()
	must(b, Create(d, dir))
	l, err := Open(d, dir)
	must(b, err)
	defer l.Close()
	logbench.Run(b, l)
}
