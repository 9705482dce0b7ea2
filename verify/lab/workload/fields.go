package workload

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// An Error is the reason why a workload was refused.
type Error struct {
	Line   int
	Reason string
}

func (e *Error) Error() string { return fmt.Sprintf("line %d: %s", e.Line, e.Reason) }

// A parser keeps the first thing that was wrong, so that reading can go on without a check after
// every field. Once it has failed, the values that it returns mean nothing.
type parser struct{ err *Error }

func (p *parser) fail(line int, format string, args ...any) {
	if p.err == nil {
		p.err = &Error{line, fmt.Sprintf(format, args...)}
	}
}

// A value is a YAML node, with the name of the field to which it belongs. A field that was left out
// has a nil node, and reads as zero.
type value struct {
	p    *parser
	name string
	node *yaml.Node
}

func (v value) given() bool { return v.node != nil }

func (v value) child(n *yaml.Node) value {
	if n.Kind == yaml.AliasNode {
		n = n.Alias
	}
	return value{v.p, v.name, n}
}

func (v value) must(format string, args ...any) {
	v.p.fail(v.node.Line, "%s must %s", v.name, fmt.Sprintf(format, args...))
}

func scalar[T any](v value, kind string) (out T) {
	if v.given() && (v.node.Kind != yaml.ScalarNode || v.node.ShortTag() == "!!null" || v.node.Decode(&out) != nil) {
		v.must("be %s", kind)
	}
	return out
}

func (v value) flag() bool { return scalar[bool](v, "true or false") }

func (v value) text() string {
	s := scalar[string](v, "a word")
	if v.given() && s == "" {
		v.must("not be empty")
	}
	return s
}

// oneOf returns the value, which must be among the choices. The first of them is the default.
func (v value) oneOf(choices ...string) string {
	if !v.given() {
		return choices[0]
	}
	s := v.text()
	if !slices.Contains(choices, s) {
		v.must("be one of %s, not %q", strings.Join(choices, ", "), s)
	}
	return s
}

func (v value) number(least, most float64) float64 {
	x := scalar[float64](v, "a number")
	if v.given() && !(least <= x && x <= most) {
		v.must("be from %g to %g, not %g", least, most, x)
	}
	return x
}

func (v value) integer(least, most int) int {
	x := v.number(float64(least), float64(most))
	if v.given() && x != math.Trunc(x) {
		v.must("be a whole number, not %g", x)
	}
	return int(x)
}

// duration reads a time in the unit that ends the field's name.
func (v value) duration(least, most time.Duration) time.Duration {
	unit := float64(time.Second)
	if strings.HasSuffix(v.name, "_ms") {
		unit = float64(time.Millisecond)
	}
	return time.Duration(math.Round(v.number(float64(least)/unit, float64(most)/unit) * unit))
}

func (v value) isList() bool { return v.given() && v.node.Kind == yaml.SequenceNode }

func (v value) list() (items []value) {
	if !v.given() {
		return nil
	}
	if !v.isList() {
		v.must("be a list")
		return nil
	}
	for _, n := range v.node.Content {
		items = append(items, v.child(n))
	}
	return items
}

func (v value) pair(shape string) (first, second value) {
	items := v.list()
	if len(items) != 2 {
		v.must("have the form %s", shape)
		return value{p: v.p}, value{p: v.p}
	}
	return items[0], items[1]
}

func (v value) words() (words []string) {
	for _, item := range v.list() {
		words = append(words, item.text())
	}
	return words
}

// fields are the entries of a mapping that have not been read yet.
type fields struct {
	of      value
	left    []field
	missing []string
}

type field struct {
	line int
	value
}

func (v value) fields() *fields {
	f := &fields{of: v}
	if !v.given() {
		return f
	}
	if v.node.Kind != yaml.MappingNode {
		v.must("be a mapping")
		return f
	}
	var merged []field
	for entry := range slices.Chunk(v.node.Content, 2) {
		key, val := entry[0], v.child(entry[1])
		val.name = key.Value
		switch {
		case key.ShortTag() == "!!merge" && val.node != v.node:
			merged = val.fields().left
		case f.index(key.Value) >= 0:
			v.p.fail(key.Line, "%s is given twice", key.Value)
		default:
			f.left = append(f.left, field{key.Line, val})
		}
	}
	for _, m := range merged {
		if f.index(m.name) < 0 {
			f.left = append(f.left, m)
		}
	}
	return f
}

func (f *fields) index(name string) int {
	return slices.IndexFunc(f.left, func(e field) bool { return e.name == name })
}

func (f *fields) optional(name string) value {
	i := f.index(name)
	if i < 0 {
		return value{p: f.of.p, name: name}
	}
	v := f.left[i].value
	f.left = slices.Delete(f.left, i, i+1)
	return v
}

func (f *fields) numberIfGiven(name string, most float64) *float64 {
	if v := f.optional(name); v.given() {
		return new(v.number(0, most))
	}
	return nil
}

func (f *fields) required(name string) value {
	v := f.optional(name)
	if !v.given() {
		f.missing = append(f.missing, name)
	}
	return v
}

// end refuses the fields that nobody asked for, and then those that were left out: a misspelt field
// is both, and only the first has a line worth naming.
func (f *fields) end(what string) {
	for _, e := range f.left {
		f.of.p.fail(e.line, "%s has no field %q", what, e.name)
	}
	if len(f.missing) > 0 && f.of.given() {
		f.of.p.fail(f.of.node.Line, "%s lacks %s", what, strings.Join(f.missing, ", "))
	}
}
