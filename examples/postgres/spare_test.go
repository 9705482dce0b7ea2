//go:build linux

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

func TestWhatIsLeftOfACloneCannotWriteIntoTheNext(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, err := filepath.EvalSymlinks(t.TempDir())
	must(err)
	t.Chdir(dir)
	program := filepath.Join(dir, "pg_basebackup")
	must(os.Symlink("/bin/sh", program))
	// Each runs until its input is closed, and then says whether it had been killed.
	start := func(cwd, target string) (killed func() bool) {
		cmd := exec.Command(program, "-c", "echo; read line", "--pgdata", target)
		cmd.Dir = cwd
		input, err := cmd.StdinPipe()
		must(err)
		output, err := cmd.StdoutPipe()
		must(err)
		must(cmd.Start())
		_, err = output.Read(make([]byte, 1))
		must(err)
		return func() bool {
			input.Close()
			cmd.Wait()
			return cmd.ProcessState.Sys().(syscall.WaitStatus).Signaled()
		}
	}
	ours, anothersClone, aBackup := start(dir, spareDir), start(t.TempDir(), spareDir), start(dir, "backup")
	must((&node{Dir: dir}).clearSpare(t.Context()))
	if !ours() {
		t.Error("it still runs")
	}
	if other, backup := anothersClone(), aBackup(); other || backup {
		t.Errorf("another node's clone was killed: %v; an operator's backup: %v", other, backup)
	}
}

// A clone has left the old data as the spare, with the volume of its WAL still mounted there.
func TestAVolumeInTheSpareDoesNotStopTheNextCopy(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir)
	if err := os.MkdirAll(spareDir+"/pg_wal", 0o700); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Mount("tmpfs", spareDir+"/pg_wal", "tmpfs", 0, ""); err != nil {
		t.Skip("this needs root: ", err)
	}
	defer func() {
		volumes, _ := filepath.Glob("*/pg_wal")
		for _, volume := range volumes {
			syscall.Unmount(volume, syscall.MNT_DETACH)
		}
	}()
	if err := (&node{Dir: dir}).clearSpare(t.Context()); err != nil || exists(spareDir) {
		t.Errorf("there is no room for a copy: %v", err)
	}
}
