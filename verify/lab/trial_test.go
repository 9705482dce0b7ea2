package lab

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// No process has the id in these names, as none seems to when a lab runs in another namespace.
func TestOnlyTheScratchOfALabThatHasEndedIsRemoved(t *testing.T) {
	root := t.TempDir()
	running, err := makeScratch(root)
	if err != nil {
		t.Fatal(err)
	}
	elsewhere, ended := filepath.Join(root, "tenure-lab-of-2000000000-1"), filepath.Join(root, "tenure-lab-of-2000000000-2")
	if err := errors.Join(os.Rename(running, elsewhere), os.Mkdir(ended, 0o755)); err != nil {
		t.Fatal(err)
	}
	if _, err := makeScratch(root); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(elsewhere); err != nil {
		t.Errorf("a running lab lost its directory: %v", err)
	}
	if _, err := os.Stat(ended); err == nil {
		t.Error("a killed lab's directory was left")
	}
}
