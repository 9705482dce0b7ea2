package lint

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

var (
	knownMark  = regexp.MustCompile(`known\.(?:Bug|Sometimes|ByHand)\([\w.]+, "([^"]+)"\)`)
	knownIssue = regexp.MustCompile(`(?m)^- \*\*\[([^\]]+)\]\(journal/bugs/([^)]+)\.md\)(.*)`)
	testFunc   = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	testName   = regexp.MustCompile("`(Test\\w+)`")
)

func TestTheKnownIssuesAndTheirTestsAgree(t *testing.T) {
	project := os.DirFS("../..")
	readme, err := fs.ReadFile(project, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	listed, tests := map[string]string{}, map[string]bool{}
	for _, issue := range knownIssue.FindAllStringSubmatch(string(readme), -1) {
		if issue[1] != issue[2] || listed[issue[1]] != "" {
			t.Errorf("%s is listed twice, or leads to another's page", issue[1])
		}
		listed[issue[1]] = issue[3]
	}
	err = fs.WalkDir(project, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(project, path)
		for _, mark := range knownMark.FindAllSubmatch(source, -1) {
			if listed[string(mark[1])] == "" {
				t.Errorf("%s expects %s, which the README does not list", path, mark[1])
			}
		}
		for _, test := range testFunc.FindAllSubmatch(source, -1) {
			tests[string(test[1])] = true
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for name, line := range listed {
		named := testName.FindAllStringSubmatch(line, -1)
		if len(named) == 0 && !strings.Contains(line, "no test") && !strings.Contains(line, "`make ") {
			t.Errorf("%s names no test or make target, and does not say that it has no test", name)
		}
		for _, test := range named {
			if !tests[test[1]] {
				t.Errorf("%s names %s, which does not exist", name, test[1])
			}
		}
	}
}
