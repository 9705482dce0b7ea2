//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"
	"time"
)

// clearSpare makes room for a copy of the data.
//
// pg_basebackup dies with us, but the child that streams its WAL does not. That opens each segment by its path, so it
// would write into the next copy, and go on doing so once that had become the data.
func (n *node) clearSpare(ctx context.Context) error {
	err := until(ctx, func() (bool, error) {
		pids, err := processesWhere(n.streamsToSpare)
		for _, pid := range pids {
			_ = syscall.Kill(pid, syscall.SIGKILL) // It may have just ended.
		}
		return len(pids) == 0, err
	})
	if err != nil {
		return fmt.Errorf("end what is left of an earlier clone: %w", err)
	}
	err = os.RemoveAll(spareDir)
	if !errors.Is(err, syscall.EBUSY) {
		return err
	}
	// It was the data once, with pg_wal on a volume of its own. That has been emptied, and only root can unmount it.
	aside := fmt.Sprint(spareDir, "-", time.Now().UnixNano())
	slog.Warn("a volume is no longer used. Unmount it, and remove its folder", "below", aside)
	return os.Rename(spareDir, aside)
}

// copyToSpare copies the WAL too if that is behind a link, as on a disk of its own, since pg_rewind writes over it.
func copyToSpare(ctx context.Context) error {
	cp := func(from, to string) error {
		_, err := complete(ctx, "cp", "--archive", "--reflink=auto", "--no-target-directory", from+"/.", to)
		return err
	}
	if err := cp(dataDir, spareDir); err != nil {
		return err
	}
	const spareWAL = spareDir + "/pg_wal"
	if _, err := os.Readlink(spareWAL); err != nil {
		return nil
	}
	if err := os.Remove(spareWAL); err != nil {
		return err
	}
	return cp(walDir, spareWAL)
}

func (n *node) streamsToSpare(pid int) bool {
	if cwd, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", pid)); cwd != n.Dir {
		return false
	}
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid))
	args, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return string(name) == "pg_basebackup\n" && bytes.Contains(args, []byte("\x00--pgdata\x00"+spareDir+"\x00"))
}
