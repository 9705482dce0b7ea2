//go:build linux

package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"testing"
)

// The last server had more connections, and has met a record with fewer of those and more workers.
func TestAStandbyKeepsItsRaisedLimitsUntilItIsShutDown(t *testing.T) {
	n := node{Bin: t.TempDir()}
	t.Chdir(n.Bin)
	for state, want := range map[int32][]string{
		inRecovery:         {"--max_connections=200", "--max_worker_processes=16"},
		shutDownInRecovery: {"--max_worker_processes=16"},
	} {
		var c bytes.Buffer
		err := errors.Join(
			binary.Write(&c, native, control{State: state}),
			os.MkdirAll("data/global", 0o700),
			os.WriteFile(controlFile, c.Bytes(), 0o600),
			os.WriteFile(optionsFile, []byte(`postgres "-D" "data" "--max_connections=200"`), 0o600),
			os.WriteFile("pg_controldata", []byte("#!/bin/sh\necho max_connections setting: 100; echo max_worker_processes setting: 16"), 0o700),
			os.WriteFile("postgres", []byte("#!/bin/sh\ncase $2 in max_connections) echo 100;; *) echo 8;; esac"), 0o700),
		)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := n.raisedLimits(t.Context()); err != nil || !slices.Equal(got, want) {
			t.Errorf("in state %d it is given %v (%v), and needs %v", state, got, err, want)
		}
	}
}
