package lint

import (
	"go/token"
	"slices"
	"strings"
	"testing"
)

// Whether a node may act is to be decided from package leases alone. So that imports no other part, and
// the parts that choose servers and send copies cannot reach it.
func TestTheHoldersPartsKnowOnlyThoseBelowThem(t *testing.T) {
	knows := map[string][]string{
		"heartbeats": {"calls", "leases"},
		"grants":     {"calls", "leases"},
		"failsafe":   {"calls", "leases"},
		"candidacy":  {"calls"},
		"routing":    {"calls"},
	}
	checkWalls(t, core+"/holder", func(part, other string) bool { return slices.Contains(knows[part], other) })
}

func TestTheReplicasPartsKnowOnlyThoseBeforeThem(t *testing.T) {
	order := []string{"effects", "peers", "consensus", "applier", "comparison", "latency", "lifecycle", "election", "requests", "leader"}
	checkWalls(t, core+"/replica", func(part, other string) bool { return slices.Index(order, other) < slices.Index(order, part) })
}

// That two nodes never hold a shard is to be seen from package lease alone. So that stays small, and imports none of the parts that are built on it.
func TestTheTablesPartsKnowOnlyThoseBeforeThem(t *testing.T) {
	const mostLines = 3000
	order := []string{"index", "claims", "lease", "former", "embargo", "records", "candidacy", "orders", "sponsors", "registry"}
	for place, part := range order {
		positions, lines := token.NewFileSet(), 0
		for _, file := range parse(t, positions, core+"/"+part) {
			lines += positions.File(file.Pos()).LineCount()
			for _, spec := range file.Imports {
				other := strings.TrimPrefix(pathOf(spec), core+"/")
				if slices.Index(order, other) > place || part == "lease" && other == "succession" {
					t.Errorf("%s imports %s", part, other)
				}
			}
		}
		if lines >= mostLines {
			t.Errorf("%s has %d lines", part, lines)
		}
	}
}

func checkWalls(t *testing.T, whole string, mayKnow func(part, other string) bool) {
	for _, pkg := range packagesUnder(t, whole) {
		part, isPart := strings.CutPrefix(pkg, whole+"/")
		if !isPart {
			continue
		}
		for _, file := range parse(t, token.NewFileSet(), pkg) {
			for _, spec := range file.Imports {
				if other, ok := strings.CutPrefix(pathOf(spec), whole+"/"); ok && !mayKnow(part, other) {
					t.Errorf("%s imports %s", pkg, other)
				}
			}
		}
	}
}
