package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/storage/disk/disktest"
)

func TestTheServersUserCanDeleteWhatRootsRecoveryLeaves(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	const user = 65534
	d, path := disktest.On(vfs.Default), t.TempDir()
	must(t, errors.Join(member(t, d, path).Close(), os.RemoveAll(filepath.Join(path, scratchDir)), os.Chown(path, user, user)))
	must(t, Salvage(d, path, "", func(Remains) error {
		return filepath.Walk(filepath.Join(path, scratchDir), func(name string, info fs.FileInfo, err error) error {
			if err == nil && info.IsDir() && info.Sys().(*syscall.Stat_t).Uid != user {
				t.Errorf("%s is root's", name)
			}
			return nil // Pebble may be deleting files.
		})
	}))
}
