package lookup

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

// One dial that waits for the name servers under its own deadline is enough to stop a failover.
func TestTheProductLooksUpNamesOnlyHere(t *testing.T) {
	direct := regexp.MustCompile(`Dial\w*\((\w+, )?"tcp"|net\.(DefaultResolver|Lookup\w+|ResolveTCPAddr)|http\.(DefaultClient|Get\()|pg(x|conn)\.Connect(Config)?\(`)
	project := os.DirFS("../../..")
	for _, folder := range []string{"client", "internal"} {
		err := fs.WalkDir(project, folder, func(path string, _ fs.DirEntry, err error) error {
			exempt := strings.HasSuffix(path, "_test.go") || strings.HasPrefix(path, "internal/network/lookup/") || path == "internal/database/postgres/session.go"
			if err != nil || exempt || !strings.HasSuffix(path, ".go") {
				return err
			}
			text, err := fs.ReadFile(project, path)
			if found := direct.Find(text); found != nil {
				t.Errorf("%s has %s; use package lookup", path, found)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
