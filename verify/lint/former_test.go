package lint

import (
	"go/ast"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// These functions are the only ones of today's core that hand a command over to former rules.
var seams = []string{
	"candidacy.KeepAll", "candidacy.change",
	"keyspace.Write",
	"lineage.after",
	"orders.Move", "orders.NoteDone",
	"placement.New", "placement.Tick", "placement.awaitsReading", "placement.choiceFor", "placement.countMiss",
	"records.DoubtRecords", "records.Outlast", "records.RecordEnd", "records.editRecord", "records.takeReport",
	"registry.Apply", "registry.NewTable", "registry.grant",
	"state.ban",
}

func isFormer(path string) bool {
	return filepath.Base(path) == "former.go" || filepath.Base(filepath.Dir(path)) == "former"
}

// Whoever reads today's rule should not have to read those of five old formats with it.
func TestOnlyTheFormerFilesTellSetsOfRulesApart(t *testing.T) {
	// The first defines the numbers. The second refuses the rules of a later build.
	exempt := []string{"internal/core/wire/version.go", "internal/core/state/version.go"}
	eachProductFile(t, func(path string, positions *token.FileSet, file *ast.File) {
		if isFormer(path) || slices.Contains(exempt, path) {
			return
		}
		ast.Inspect(file, func(node ast.Node) bool {
			if tellsRulesApart(node) {
				t.Errorf("%v: this depends on which rules are in force; move it to the package's former.go", positions.Position(node.Pos()))
			}
			return true
		})
	})
}

func tellsRulesApart(node ast.Node) bool {
	switch n := node.(type) {
	case *ast.BinaryExpr:
		return n.Op.Precedence() == token.EQL.Precedence() && (isRules(n.X) || isRules(n.Y))
	case *ast.SwitchStmt:
		return isRules(n.Tag)
	case *ast.SelectorExpr:
		return strings.HasPrefix(n.Sel.Name, "RulesOf")
	case *ast.CallExpr:
		return lastName(n) == "Had" || lastName(n) == "HeldUnder"
	}
	return false
}

func isRules(e ast.Expr) bool {
	return slices.Contains([]string{"rules", "Rules", "GetRules", "RulesAt"}, lastName(e))
}

// lastName returns c for a.b.c and for a.b.c(d).
func lastName(e ast.Expr) string {
	switch e := e.(type) {
	case *ast.Ident:
		return e.Name
	case *ast.SelectorExpr:
		return e.Sel.Name
	case *ast.CallExpr:
		return lastName(e.Fun)
	case *ast.StarExpr:
		return lastName(e.X)
	case *ast.IndexExpr:
		return lastName(e.X)
	case *ast.IndexListExpr:
		return lastName(e.X)
	}
	return ""
}

func TestTodaysCoreReachesFormerRulesOnlyThroughTheListedSeams(t *testing.T) {
	var found []string
	for _, pkg := range packagesUnder(t, core) {
		positions := token.NewFileSet()
		var today []ast.Decl
		entrances := []string{"UnderFormerRules", "IsFormer", "KeepsThinRecords"}
		for _, file := range parse(t, positions, pkg) {
			if isFormer(positions.Position(file.Pos()).Filename) {
				entrances = append(entrances, entrancesOf(file)...)
			} else {
				today = append(today, file.Decls...)
			}
		}
		for _, decl := range today {
			if f, ok := decl.(*ast.FuncDecl); ok && mentions(f, entrances) {
				found = append(found, filepath.Base(pkg)+"."+f.Name.Name)
			}
		}
	}
	if slices.Sort(found); !slices.Equal(found, seams) {
		t.Errorf("the seams are\n%v, and the list has\n%v", found, seams)
	}
}

// entrancesOf returns the names that a former.go declares, except for the methods of its own types, which share their names with today's.
func entrancesOf(file *ast.File) (names []string) {
	for _, decl := range file.Decls {
		switch d := decl.(type) {
		case *ast.GenDecl:
			for _, spec := range d.Specs {
				if spec, ok := spec.(*ast.TypeSpec); ok {
					names = append(names, spec.Name.Name)
				}
			}
		case *ast.FuncDecl:
			if d.Recv == nil || !slices.Contains(names, lastName(d.Recv.List[0].Type)) {
				names = append(names, d.Name.Name)
			}
		}
	}
	return names
}

func mentions(f *ast.FuncDecl, names []string) (found bool) {
	ast.Inspect(f, func(node ast.Node) bool {
		if name, ok := node.(*ast.Ident); ok && slices.Contains(names, name.Name) {
			found = true
		}
		return !found
	})
	return found
}

// eachProductFile visits the product's sources, with their paths from the root. It leaves out generated code and the packages that serve tests.
func eachProductFile(t *testing.T, visit func(path string, positions *token.FileSet, file *ast.File)) {
	for _, root := range []string{"api", "client", "cmd", "internal"} {
		for _, pkg := range packagesUnder(t, root) {
			positions := token.NewFileSet()
			for _, file := range parse(t, positions, pkg) {
				if !ast.IsGenerated(file) && !strings.Contains(pkg+"/", "test/") {
					visit(strings.TrimPrefix(positions.Position(file.Pos()).Filename, "../../"), positions, file)
				}
			}
		}
	}
}
