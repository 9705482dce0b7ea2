package main

import (
	"strings"
	"testing"
)

func TestBugsAreChosenByNameOrByPlace(t *testing.T) {
	bugs := []*bug{
		parse("verify/mutants/bugs/a.txt", "A.\n@@ internal/core/lease/table.go\n-x"),
		parse("verify/mutants/guards/b.txt", "B.\n@@ client/node.go\n-x\n@@ internal/core/leases/set.go\n-x"),
	}
	for names, want := range map[string]string{
		"": "ab", "a": "a", "guards": "b", "a bugs b": "ab", "verify/mutants/guards/b.txt": "b",
		"internal/core/lease": "a", "./internal/core/": "ab", "internal/core/leases/set.go": "b",
		"c": "", "a client/other.go": "",
	} {
		chosen, err := choose(bugs, strings.Fields(names))
		got := ""
		for _, b := range chosen {
			got += b.name
		}
		if got != want || (err != nil) != (want == "") {
			t.Errorf("%q chooses %q and not %q: %v", names, got, want, err)
		}
	}
}
