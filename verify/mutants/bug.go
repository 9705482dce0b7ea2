package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

const storyPackage, storyTest = "internal/core/replica", "TestScripts/"

type bug struct {
	name, kind string
	tests      map[string][]string // By package.
	edits      []edit
}

type edit struct{ file, old, new string }

func (b *bug) namesTests() bool     { return len(b.tests) > 0 }
func (b *bug) isForSimulator() bool { return b.kind == "bugs" }
func (b *bug) isForSqueezes() bool  { return b.kind == "squeezes" }
func (b *bug) isOfTheHost() bool    { return b.kind == "host" }

// simulated matches the packages that the Makefile calls so.
var simulated = regexp.MustCompile(`^(internal/core|internal/storage/datadir|verify/models|verify/sim)(/|$)`)

func (b *bug) namesOnlySimulatedTests() bool { return b.namesTests() && !b.namesTimedTests() }

func (b *bug) namesTimedTests() bool {
	for pkg := range b.tests {
		if !simulated.MatchString(pkg) {
			return true
		}
	}
	return false
}

func readBugs(root string) (bugs []*bug, err error) {
	paths, _ := filepath.Glob(filepath.Join(root, "verify/mutants/*/*.txt"))
	if len(paths) == 0 {
		return nil, errors.New("there are no bugs in verify/mutants; run this from the root of the repository")
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		bugs = append(bugs, parse(path, string(text)))
	}
	return bugs, nil
}

func parse(path, text string) *bug {
	b := &bug{name: strings.TrimSuffix(filepath.Base(path), ".txt"), kind: filepath.Base(filepath.Dir(path)), tests: map[string][]string{}}
	parts := strings.Split(text, "\n@@ ")
	for line := range strings.Lines(parts[0]) {
		switch words := strings.Fields(line); {
		case len(words) > 1 && words[0] == "Stories:":
			for _, story := range words[1:] {
				b.tests[storyPackage] = append(b.tests[storyPackage], storyTest+story)
			}
		case len(words) > 2 && words[0] == "Tests:":
			b.tests[words[1]] = append(b.tests[words[1]], words[2:]...)
		}
	}
	for _, part := range parts[1:] {
		file, lines, _ := strings.Cut(part, "\n")
		b.edits = append(b.edits, edit{file, marked(lines, "-"), marked(lines, "+")})
	}
	return b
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

// plant returns the files that the bug edits, with its edits made.
func (b *bug) plant(root string) (sources map[string]string, err error) {
	if len(b.edits) == 0 {
		return nil, errors.New("the bug has no edits")
	}
	sources = map[string]string{}
	for _, e := range b.edits {
		if sources[e.file] == "" {
			source, err := os.ReadFile(filepath.Join(root, e.file))
			if err != nil {
				return nil, err
			}
			sources[e.file] = string(source)
		}
		if n := strings.Count(sources[e.file], e.old); n != 1 {
			return nil, fmt.Errorf("the bug is out of date: %s has this %d times:\n%s", e.file, n, e.old)
		}
		sources[e.file] = strings.Replace(sources[e.file], e.old, e.new, 1)
	}
	return sources, nil
}

// withProgram makes a program of a package with the bug in it, by the given go command on so many cores, and deletes it after use.
func (b *bug) withProgram(pkg string, command []string, cores int, use func(program string) error) error {
	dir, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	overlay, err := b.writeOverlay(dir)
	if err != nil {
		return err
	}
	program := filepath.Join(dir, "program")
	build := exec.Command("go", append(command, "-ldflags=-s", "-overlay", overlay, "-o", program, "./"+pkg)...)
	build.Env = append(onCores(build, cores), "GOGC=400") // The compiler and the linker are most of a hunt's cost.
	if out, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build: %w\n%s", err, out)
	}
	return use(program)
}

func (b *bug) writeOverlay(dir string) (path string, err error) {
	sources, err := b.plant(".")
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
