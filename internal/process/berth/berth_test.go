package berth

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func numberOf(t *testing.T, path, node string) uint64 {
	t.Helper()
	b, err := Take(path, node)
	if err != nil {
		t.Fatal(err)
	}
	defer b.Leave()
	return b.Number
}

func TestOneProcessHasABerthAndTheNextHasTheSame(t *testing.T) {
	path := filepath.Join(t.TempDir(), "berth")
	first, err := Take(path, "a")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Take(path, "a"); !errors.Is(err, ErrInUse) {
		t.Errorf("a berth that is locked gave %v", err)
	}
	first.Leave()
	if next := numberOf(t, path, "a"); next != first.Number {
		t.Errorf("the berth was %d, and is now %d", first.Number, next)
	}
}

func TestWhatCanRunBesideABerthIsAnother(t *testing.T) {
	path := filepath.Join(t.TempDir(), "berth")
	original := numberOf(t, path, "a")
	text, err := os.ReadFile(path)
	if err = errors.Join(err, os.WriteFile(path+".copy", text, 0o600)); err != nil {
		t.Fatal(err)
	}
	if numberOf(t, path+".copy", "a") == original {
		t.Error("a copy of the file is the same berth")
	}
	if numberOf(t, path, "b") == original {
		t.Error("a cloned disk under another name is the same berth")
	}
	if err := os.Truncate(path, 0); err != nil {
		t.Fatal(err)
	}
	if refilled := numberOf(t, path, "a"); refilled == original || refilled != numberOf(t, path, "a") {
		t.Error("an empty file did not become a new berth that lasts")
	}
}

func TestAPathThatCannotBeABerthIsNamed(t *testing.T) {
	dir := t.TempDir()
	pipe := filepath.Join(dir, "pipe")
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{dir, pipe} {
		if _, err := Take(path, "a"); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("%s gave %v", path, err)
		}
	}
	if _, err := Take(filepath.Join(dir, "unmounted", "berth"), "a"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing directory gave %v", err)
	}
}
