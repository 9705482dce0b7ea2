// Package lint holds the rules of the house that the compiler does not.
package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// The tree has three layers. What is under core decides, and the simulator can replay it only if nothing
// reaches it unasked. The rest of the product acts. What is under verify proves the other two.
const core, proof = "tenure/internal/core", "tenure/verify"

var (
	// What core may import beside itself, with the packages below each.
	harmless = []string{
		"tenure/api", "go.etcd.io/raft/v3", "google.golang.org/protobuf",
		"go.etcd.io/etcd/api/v3/etcdserverpb", "go.etcd.io/etcd/api/v3/mvccpb", "github.com/RaduBerinde/btreemap", "github.com/tidwall/btree",
		"bytes", "cmp", "container", "encoding", "errors", "fmt", "hash/crc32", "hash/fnv", "iter", "maps", "math", "slices", "sort", "strconv", "strings", "unicode",
	}
	// Of these they may use only the names given, none of which reads a clock, draws or writes by itself.
	inPart = map[string][]string{
		"time":          {"Duration", "Time", "UnixMicro", "Nanosecond", "Microsecond", "Millisecond", "Second", "Minute", "Hour"},
		"math/rand/v2":  {"Rand"},
		"log/slog":      {"Level", "LevelDebug", "LevelInfo", "LevelWarn", "LevelError"},
		"log":           {"New"},
		"io":            {"Discard"},
		"crypto/sha256": {"New", "Size", "Sum256"},
		"unsafe":        {"String"},
		// The exception: it draws, as every Go map does, for a hash table whose order nothing can see.
		"hash/maphash": {"Seed", "MakeSeed", "String"},
	}

	// This file may use more of unsafe. A pointer that is hidden from the collector can dangle, and an address differs from run to run.
	unscanned, inUnscanned = "internal/core/index/unscanned.go", []string{"it uses unsafe.Slice", "it uses unsafe.Pointer", "it uses unsafe.Sizeof"}

	product = []string{"tenure/cmd/tenure", "tenure/client"}
)

func TestPurePackagesHaveNoClockGoroutineSocketOrFile(t *testing.T) {
	positions := token.NewFileSet()
	for _, name := range packagesUnder(t, core) {
		for _, file := range parse(t, positions, name) {
			if !ast.IsGenerated(file) {
				checkPurity(file, func(at ast.Node, what string) {
					if where := positions.Position(at.Pos()); !strings.HasSuffix(where.Filename, unscanned) || !slices.Contains(inUnscanned, what) {
						t.Errorf("%v: %s", where, what)
					}
				})
			}
		}
	}
}

func checkPurity(file *ast.File, complain func(at ast.Node, what string)) {
	allowed := map[string][]string{} // By the name under which the file knows the package.
	for _, spec := range file.Imports {
		switch path := pathOf(spec); {
		case inPart[path] != nil && spec.Name == nil:
			allowed[filepath.Base(strings.TrimSuffix(path, "/v2"))] = inPart[path]
		case !under([]string{core}, path) && (!under(harmless, path) || strings.HasPrefix(path, "math/rand")):
			complain(spec, "it imports "+path)
		}
	}
	ast.Inspect(file, func(node ast.Node) bool {
		switch n := node.(type) {
		case *ast.GoStmt, *ast.ChanType:
			complain(n, "it has a goroutine or a channel")
		case *ast.SelectorExpr:
			if pkg, ok := n.X.(*ast.Ident); ok && allowed[pkg.Name] != nil && !slices.Contains(allowed[pkg.Name], n.Sel.Name) {
				complain(n, "it uses "+pkg.Name+"."+n.Sel.Name)
			}
		}
		return true
	})
}

func TestTheProductImportsNothingThatProvesIt(t *testing.T) {
	for reached, i := slices.Clone(product), 0; i < len(reached); i++ {
		for _, file := range parse(t, token.NewFileSet(), reached[i]) {
			for _, spec := range file.Imports {
				if path := pathOf(spec); under([]string{proof}, path) {
					t.Errorf("%s imports %s", reached[i], path)
				} else if strings.HasPrefix(path, "tenure/") && !slices.Contains(reached, path) {
					reached = append(reached, path)
				}
			}
		}
	}
}

func packagesUnder(t *testing.T, root string) (packages []string) {
	err := fs.WalkDir(os.DirFS("../.."), strings.TrimPrefix(root, "tenure/"), func(path string, _ fs.DirEntry, err error) error {
		if pkg := "tenure/" + filepath.Dir(path); isSource(path) && !slices.Contains(packages, pkg) {
			packages = append(packages, pkg)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return packages
}

func isSource(path string) bool {
	return strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go")
}

// parse reads a package's files for every platform, without its tests.
func parse(t *testing.T, positions *token.FileSet, pkg string) (files []*ast.File) {
	paths, _ := filepath.Glob(filepath.Join("../..", strings.TrimPrefix(pkg, "tenure/"), "*.go"))
	for _, path := range paths {
		if !isSource(path) {
			continue
		}
		file, err := parser.ParseFile(positions, path, nil, parser.ParseComments|parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	if files == nil {
		t.Fatalf("there is no package %s", pkg)
	}
	return files
}

func pathOf(spec *ast.ImportSpec) string {
	path, _ := strconv.Unquote(spec.Path.Value)
	return path
}

func under(roots []string, path string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return path == root || strings.HasPrefix(path, root+"/") })
}

func TestTheJournalsIndexListsEveryEntry(t *testing.T) {
	folders, _ := os.ReadDir("../../journal")
	for _, folder := range folders {
		if folder.IsDir() && folder.Name() != "bugs" {
			indexLists(t, "journal/", folder.Name()+"/*.md")
		}
	}
	indexLists(t, "journal/bugs/", "*.md")
}

// indexLists checks that the README of a folder links to each page under it that matches a pattern.
func indexLists(t *testing.T, folder, pattern string) {
	index, err := os.ReadFile("../../" + folder + "README.md")
	if err != nil {
		t.Fatal(err)
	}
	entries, _ := filepath.Glob("../../" + folder + pattern)
	for _, entry := range entries {
		name := strings.TrimPrefix(entry, "../../"+folder)
		if name != "README.md" && !strings.Contains(string(index), "]("+name+")") {
			t.Errorf("%sREADME.md has no line for %s", folder, name)
		}
	}
}
