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
	const holder = core + "/holder/"
	knows := map[string][]string{
		"heartbeats": {"calls", "leases"},
		"grants":     {"calls", "leases"},
		"candidacy":  {"calls"},
		"routing":    {"calls"},
	}
	for _, pkg := range packagesUnder(t, core+"/holder") {
		part, isPart := strings.CutPrefix(pkg, holder)
		if !isPart {
			continue
		}
		for _, file := range parse(t, token.NewFileSet(), pkg) {
			for _, spec := range file.Imports {
				if other, ok := strings.CutPrefix(pathOf(spec), holder); ok && !slices.Contains(knows[part], other) {
					t.Errorf("the holder's %s imports %s", part, other)
				}
			}
		}
	}
}
