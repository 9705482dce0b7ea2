//go:build linux

package main

import (
	"errors"
	"os"
	"testing"
)

func TestAPrimaryThatHasRecycledItsMarkLeadsOn(t *testing.T) {
	t.Chdir(t.TempDir())
	const size = 1 << 20
	h, mark := history{{}, {Token: 7, Start: size}}, position{Reign: 7, End: 2*size + 80, Sum: 1}
	if err := errors.Join(os.MkdirAll(walDir, 0o700), os.WriteFile(walDir+"/00000002"+segmentNumber(3*size, size), make([]byte, size), 0o600), save(ledFile, 7)); err != nil {
		t.Fatal(err)
	}
	if hasLost(h, mark) {
		t.Error("it is taken for one that has been resumed from an image")
	}
}
