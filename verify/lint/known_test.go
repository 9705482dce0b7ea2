package lint

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestEachExpectedFailureIsAKnownIssue(t *testing.T) {
	project := os.DirFS("../..")
	page, err := fs.ReadFile(project, "docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	mark := regexp.MustCompile(`known\.(?:Bug|Sometimes|ByHand)\(\w+, "([^"]+)"\)`)
	err = fs.WalkDir(project, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(project, path)
		for _, match := range mark.FindAllSubmatch(source, -1) {
			if name := string(match[1]); !strings.Contains(string(page), "\n- **["+name+"](../journal/bug-"+name+".md)") {
				t.Errorf("%s expects %s, which is not listed in docs/known-issues.md", path, name)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
