package lint

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestEachExpectedFailureIsAKnownIssue(t *testing.T) {
	eachMarkIsListed(t, "Bug|Sometimes|ByHand", "\n- **[NAME](journal/bugs/NAME.md)", "README.md")
}

func TestEachBrokenAssumptionHasAProof(t *testing.T) {
	eachMarkIsListed(t, "Assumption", "\n## NAME\n", "journal/consensus/assumptions.md")
}

func TestEachLimitIsInTheManual(t *testing.T) {
	eachMarkIsListed(t, "Limit", "/journal/bugs/NAME.md)", "docs/operate/sizing.md", "docs/design/restarts.md", "docs/guarantees.md")
}

func eachMarkIsListed(t *testing.T, marks, entry string, pages ...string) {
	project := os.DirFS("../..")
	var list []byte
	for _, page := range pages {
		text, err := fs.ReadFile(project, page)
		if err != nil {
			t.Fatal(err)
		}
		list = append(list, text...)
	}
	mark := regexp.MustCompile(`known\.(?:` + marks + `)\(\w+, "([^"]+)"\)`)
	err := fs.WalkDir(project, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(project, path)
		for _, match := range mark.FindAllSubmatch(source, -1) {
			if name := string(match[1]); !strings.Contains(string(list), strings.ReplaceAll(entry, "NAME", name)) {
				t.Errorf("%s expects %s, which is not listed in %s", path, name, pages)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
