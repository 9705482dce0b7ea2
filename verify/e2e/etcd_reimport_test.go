//go:build linux

package e2e

import "testing"

func TestAnImportThatIsRepeatedUndoesNoDelete(t *testing.T) {
	i := newImporting(t)
	i.from.put("/app/1", "", 0)
	i.from.put("/app/2", "", 0)
	if i.runAround(func() { i.to.put("/app/2", "", 0) }) == nil {
		t.Fatal("the first import was not interrupted")
	}
	i.to.delete("/app/2")
	i.run().succeeds("1 created", "1 already there")

	i.from.put("/app/3", "", 0)
	i.run().succeeds("1 created", "2 already there")

	for _, key := range []string{"/app/3", "/app/2", "/app/1"} {
		i.to.delete(key)
		i.run("--dry-run").fails("an earlier import", key)
		i.run().fails("an earlier import", key)
	}
	equal(t, i.to.list("/app/").Count, int64(0))
	i.run("--overwrite").succeeds("3 created")
	i.isWhole()
}
