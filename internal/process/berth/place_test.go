package berth

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func numberAt(t *testing.T, path string, p place) uint64 {
	t.Helper()
	b, err := take(path, "a", func(string, *syscall.Stat_t) place { return p })
	if err != nil {
		t.Fatal(err)
	}
	defer b.Leave()
	return b.Number
}

// A snapshot has the text and the inode of its original, so one file can stand for both.
func TestABerthIsKeptOnlyWhereItIsShownToBeTheSameFile(t *testing.T) {
	for name, story := range map[string]struct {
		first, next place
		same        bool
	}{
		"a container restarts":              {place{Boot: "1", Device: 1}, place{Boot: "1", Device: 1}, true},
		"a machine reboots":                 {place{Boot: "1", Device: 1, ownID: true}, place{Boot: "2", Device: 2, ownID: true}, true},
		"a container's machine reboots":     {place{Boot: "1", Device: 1, Volume: 7}, place{Boot: "2", Device: 2, Volume: 7}, true},
		"a snapshot on the same machine":    {place{Boot: "1", Device: 1, ownID: true}, place{Boot: "1", Device: 2, ownID: true}, false},
		"the same, from an earlier boot":    {place{Boot: "1", Path: "/a", ownID: true}, place{Boot: "2", Path: "/b", ownID: true}, false},
		"a snapshot with an id of its own":  {place{Boot: "1", Volume: 7, ownID: true}, place{Boot: "2", Volume: 8, ownID: true}, false},
		"a container of which little shows": {place{Boot: "1", Device: 1}, place{Boot: "2", Device: 1}, false},
		"a kernel that names no boot":       {place{Device: 1}, place{Device: 1}, false},
	} {
		path := filepath.Join(t.TempDir(), "berth")
		if same := numberAt(t, path, story.first) == numberAt(t, path, story.next); same != story.same {
			t.Errorf("%s, and the berth is the same: %t", name, same)
		}
	}
}

func TestAFileThatNotesNoPlaceKeepsItsBerthOnAMachineWithAnID(t *testing.T) {
	path, here := filepath.Join(t.TempDir(), "berth"), place{Boot: "1", ownID: true}
	first := numberAt(t, path, here)
	whole, _ := os.ReadFile(path)
	if err := os.Truncate(path, int64(strings.Index(string(whole), "\n")+1)); err != nil {
		t.Fatal(err)
	}
	if numberAt(t, path, here) != first {
		t.Error("it has another berth")
	}
}
