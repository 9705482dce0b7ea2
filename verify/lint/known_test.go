package lint

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestEachExpectedFailureIsAKnownIssue(t *testing.T) {
	eachMarkIsListed(t, "Bug|Sometimes|ByHand", "README.md", "\n- **[NAME](journal/bug-NAME.md)")
}

func TestEachBrokenAssumptionHasAProof(t *testing.T) {
	eachMarkIsListed(t, "Assumption|SometimesAssumption", "journal/assumptions.md", "\n## NAME\n")
}

func eachMarkIsListed(t *testing.T, marks, page, entry string) {
	project := os.DirFS("../..")
	list, err := fs.ReadFile(project, page)
	if err != nil {
		t.Fatal(err)
	}
	mark := regexp.MustCompile(`known\.(?:` + marks + `)\(\w+, "([^"]+)"\)`)
	err = fs.WalkDir(project, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(project, path)
		for _, match := range mark.FindAllSubmatch(source, -1) {
			if name := string(match[1]); !strings.Contains(string(list), strings.ReplaceAll(entry, "NAME", name)) {
				t.Errorf("%s expects %s, which %s does not list", path, name, page)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
