// Package next builds a Tenure of the version after this one, for tests of upgrades. It is this tree with next.txt applied,
// so it needs no history, and is never out of step with the code under test.
package next

import (
	_ "embed"

	"tenure/verify/patch"
)

//go:embed next.txt
var text string

var _, edits = patch.Parse(text)

// Build writes the tenure program, given the root of the repository.
func Build(root, program string) error {
	return edits.Build(root, "cmd/tenure", program, "build", "-buildvcs=false")
}
