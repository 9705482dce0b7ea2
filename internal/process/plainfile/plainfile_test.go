package plainfile

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

func TestOnlyPlainFilesAreReplaced(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.WriteFile("file", nil, 0o600), os.WriteFile("target", nil, 0o600), os.Mkdir("folder", 0o700), syscall.Mkfifo("pipe", 0o600),
		os.Symlink("target", "link"), os.Symlink("pipe", "link to a pipe"), os.Symlink("nothing", "broken link")); err != nil {
		t.Fatal(err)
	}
	for path, lands := range map[string]string{"new": "new", "file": "file", "link": "target", "folder": "", "pipe": "", "link to a pipe": "", "broken link": "nothing"} {
		before, _ := os.Lstat(path)
		err := Write(path, []byte(path), 0o600)
		if after, _ := os.Lstat(path); (err == nil) != (lands != "") || before != nil && after.Mode() != before.Mode() {
			t.Errorf("%s: the error is %v, and its mode is now %v", path, err, after.Mode())
		}
		if got, _ := os.ReadFile(lands); lands != "" && string(got) != path {
			t.Errorf("%s: %s holds %q", path, lands, got)
		}
	}
}
