package lint

import (
	"go/ast"
	"go/token"
	"path/filepath"
	"slices"
	"testing"
)

// Short files around one receiver are still one type, in which any method may touch any field. A type that embeds a lower part is
// counted without that part's methods, since those cannot reach its fields.
func TestNoTypeHasEightyMethods(t *testing.T) {
	const most = 79
	// The Chooser's vacancies, auctions, offers and probes call each other in circles, so to part them is a redesign. Lower its limit as it shrinks.
	exceptions := map[string]int{"internal/core/placement.Chooser": 280}

	methods := map[string]int{}
	eachProductFile(t, func(path string, _ *token.FileSet, file *ast.File) {
		for _, decl := range file.Decls {
			if f, ok := decl.(*ast.FuncDecl); ok && f.Recv != nil {
				methods[filepath.Dir(path)+"."+lastName(f.Recv.List[0].Type)]++
			}
		}
	})
	for name, count := range methods {
		if limit := max(most, exceptions[name]); count > limit {
			t.Errorf("%s has %d methods, and may have %d; give some of its fields an owner of their own", name, count, limit)
		}
	}
	for name := range exceptions {
		if methods[name] <= most {
			t.Errorf("%s has %d methods, and needs no exception", name, methods[name])
		}
	}
}

// Each number is a choice that a reader must understand, and that may be wrong at another scale.
func TestTheProductGainsNoConstants(t *testing.T) {
	const most = 726
	count := 0
	eachProductFile(t, func(_ string, _ *token.FileSet, file *ast.File) {
		ast.Inspect(file, func(node ast.Node) bool {
			if decl, ok := node.(*ast.GenDecl); ok && decl.Tok == token.CONST {
				for _, spec := range decl.Specs {
					if isTuned(spec.(*ast.ValueSpec)) {
						count++
					}
				}
			}
			return true
		})
	})
	t.Logf("the product has %d constants", count)
	if count > most {
		t.Errorf("the product has %d constants, and may have %d; use one that means the same, or delete a mechanism, but do not inline the number", count, most)
	}
}

// isTuned reports whether a line of constants has a number or a duration. Enums and strings do not count.
func isTuned(spec *ast.ValueSpec) bool {
	var number, other bool
	for _, value := range spec.Values {
		ast.Inspect(value, func(node ast.Node) bool {
			switch n := node.(type) {
			case *ast.BasicLit:
				text := n.Kind == token.STRING || n.Kind == token.CHAR
				number, other = number || !text, other || text
			case *ast.Ident:
				other = other || n.Name == "iota"
			case *ast.SelectorExpr:
				number = number || slices.Contains([]string{"time", "timing"}, lastName(n.X))
			}
			return true
		})
	}
	return number && !other
}
