package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"path"
	"slices"
	"testing"
)

// A bug whose lines still match may use a name that has gone. To build each takes a second or more, so this only checks its types.
func TestEveryBugStillCompiles(t *testing.T) {
	if testing.Short() {
		t.Skip("it checks the types of some 700 packages")
	}
	bugs := allBugs(t)
	t.Chdir(root)
	c := newChecker(t)
	for _, b := range bugs {
		if err := c.check(b, t.TempDir()); err != nil {
			t.Errorf("%s/%s: %v", b.kind, b.name, err)
		}
	}
	broken := &bug{edits: []edit{{"verify/known/known.go", "m.shown.Store(true)", "m.gone.Store(true)"}}}
	if _, err := broken.plant("."); err != nil || c.check(broken, t.TempDir()) == nil {
		t.Errorf("a bug that uses a missing field is not found out: %v", err)
	}
}

// A checker has every package of the module compiled, and the sources of some parsed.
type checker struct {
	positions *token.FileSet
	files     map[string][]string // By folder.
	parsed    map[string]*ast.File
	compiled  types.Importer
}

func newChecker(t *testing.T) *checker {
	list := exec.Command("go", "list", "-export", "-deps", "-json=ImportPath,Export,GoFiles,Module", "./...")
	list.Stderr = os.Stderr
	out, err := list.Output()
	if err != nil {
		t.Fatal(err)
	}
	c, exports := &checker{positions: token.NewFileSet(), files: map[string][]string{}, parsed: map[string]*ast.File{}}, map[string]string{}
	for packages := json.NewDecoder(bytes.NewReader(out)); packages.More(); {
		var p struct {
			ImportPath, Export string
			GoFiles            []string
			Module             struct {
				Path string
				Main bool
			}
		}
		if err := packages.Decode(&p); err != nil {
			t.Fatal(err)
		}
		if exports[p.ImportPath] = p.Export; p.Module.Main {
			c.files[path.Clean("."+p.ImportPath[len(p.Module.Path):])] = p.GoFiles
		}
	}
	c.compiled = importer.ForCompiler(c.positions, "gc", func(name string) (io.ReadCloser, error) { return os.Open(exports[name]) })
	return c
}

func (c *checker) check(b *bug, scratch string) error {
	sources, err := b.plant(".")
	if err != nil {
		return err
	}
	folders := map[string]bool{}
	for file := range sources {
		folders["./"+path.Dir(file)] = true
	}
	if len(folders) == 1 {
		return c.checkTypes(path.Dir(b.edits[0].file), sources)
	}
	// One of its packages may use what it adds to another.
	overlay, err := b.writeOverlay(scratch)
	if err != nil {
		return err
	}
	if out, err := exec.Command("go", append([]string{"build", "-overlay", overlay}, slices.Collect(maps.Keys(folders))...)...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, out)
	}
	return nil
}

func (c *checker) checkTypes(folder string, edited map[string]string) error {
	var files []*ast.File
	for _, name := range c.files[folder] {
		file, err := c.parse(path.Join(folder, name), edited)
		if err != nil {
			return err
		}
		files = append(files, file)
	}
	if len(files) == 0 {
		return fmt.Errorf("%s is no package of this module", folder)
	}
	_, err := (&types.Config{Importer: c.compiled}).Check(folder, c.positions, files, nil)
	return err
}

func (c *checker) parse(name string, edited map[string]string) (file *ast.File, err error) {
	if source, ok := edited[name]; ok {
		return parser.ParseFile(c.positions, name, source, parser.SkipObjectResolution)
	}
	if c.parsed[name] == nil {
		c.parsed[name], err = parser.ParseFile(c.positions, name, nil, parser.SkipObjectResolution)
	}
	return c.parsed[name], err
}
