// Package patch builds programs from the source tree with some edits made, by `go build -overlay`, which touches no file in it.
//
// A patch is a description and then edits:
//
//	@@ internal/core/lease/office.go
//	-lines that occur exactly once in that file
//	+the lines to put in their place
//
// An edit with no lines to replace makes a new file.
package patch

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// A Patch is some edits, which are made in order.
type Patch []edit

type edit struct{ file, old, new string }

// Parse returns a patch's description, and its edits.
func Parse(text string) (description string, p Patch) {
	parts := strings.Split(text, "\n@@ ")
	for _, part := range parts[1:] {
		file, lines, _ := strings.Cut(part, "\n")
		p = append(p, edit{file, marked(lines, "-"), marked(lines, "+")})
	}
	return parts[0], p
}

func marked(lines, mark string) string {
	var kept []string
	for line := range strings.SplitSeq(lines, "\n") {
		if text, ok := strings.CutPrefix(line, mark); ok {
			kept = append(kept, text)
		}
	}
	return strings.Join(kept, "\n")
}

// Apply returns the files that the patch edits, with its edits made.
func (p Patch) Apply(root string) (sources map[string]string, err error) {
	if len(p) == 0 {
		return nil, errors.New("the patch has no edits")
	}
	sources = map[string]string{}
	for _, e := range p {
		if sources[e.file] == "" && e.old != "" {
			source, err := os.ReadFile(filepath.Join(root, e.file))
			if err != nil {
				return nil, err
			}
			sources[e.file] = string(source)
		}
		if n := strings.Count(sources[e.file], e.old); n != 1 {
			return nil, fmt.Errorf("the patch is out of date: %s has this %d times:\n%s", e.file, n, e.old)
		}
		sources[e.file] = strings.Replace(sources[e.file], e.old, e.new, 1)
	}
	return sources, nil
}

// Build makes a program of a package under root with the patch applied, by a go command such as "build".
func (p Patch) Build(root, pkg, program string, command ...string) error {
	dir, err := os.MkdirTemp("", "patch")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	overlay, err := p.writeOverlay(root, dir)
	if err != nil {
		return err
	}
	build := exec.Command("go", append(command, "-ldflags=-s", "-overlay", overlay, "-o", program, "./"+pkg)...)
	build.Dir = root
	if out, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build: %w\n%s", err, out)
	}
	return nil
}

func (p Patch) writeOverlay(root, dir string) (path string, err error) {
	sources, err := p.Apply(root)
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for file, source := range sources {
		replace[file] = filepath.Join(dir, strings.ReplaceAll(file, "/", "-"))
		if err := os.WriteFile(replace[file], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path = filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, encoded, 0o600)
}
