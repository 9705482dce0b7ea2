package certs

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestFilesThatWereSavedOnWindowsAreRead(t *testing.T) {
	dir := issue(t, must(NewAuthority(t.TempDir())), Request{Role: Operator, Name: "ops"})
	for _, name := range []string{AuthorityFile, CertFile, KeyFile} {
		path := filepath.Join(dir, name)
		saved := "\ufeff" + strings.ReplaceAll(string(must(os.ReadFile(path))), "\n", "\r\n")
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := Load(dir); err != nil {
		t.Error(err)
	}
}
