package lint

import (
	"bytes"
	"io/fs"
	"os"
	"strings"
	"testing"
)

func TestBubblesAreMadeByPackageBubble(t *testing.T) {
	project := os.DirFS("../..")
	err := fs.WalkDir(project, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") || strings.HasPrefix(path, "verify/lint/") {
			return err
		}
		source, err := fs.ReadFile(project, path)
		if bytes.Contains(source, []byte("synctest.Test(")) {
			t.Errorf("%s calls synctest.Test, which can crash the race detector; call bubble.Test", path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
