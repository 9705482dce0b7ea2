package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"tenure/verify/patch"
)

const storyPackage, storyTest = "internal/core/replica", "TestScripts/"

type bug struct {
	name, kind string
	tests      map[string][]string // By package.
	edits      patch.Patch
}

func (b *bug) namesTests() bool     { return len(b.tests) > 0 }
func (b *bug) isForSimulator() bool { return b.kind == "bugs" }
func (b *bug) isForSqueezes() bool  { return b.kind == "squeezes" }
func (b *bug) isForPowerCuts() bool { return b.kind == "host" && !b.namesTests() }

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
	description, edits := patch.Parse(text)
	b := &bug{edits: edits, name: strings.TrimSuffix(filepath.Base(path), ".txt"), kind: filepath.Base(filepath.Dir(path)), tests: map[string][]string{}}
	for line := range strings.Lines(description) {
		switch words := strings.Fields(line); {
		case len(words) > 1 && words[0] == "Stories:":
			for _, story := range words[1:] {
				b.tests[storyPackage] = append(b.tests[storyPackage], storyTest+story)
			}
		case len(words) > 2 && words[0] == "Tests:":
			b.tests[words[1]] = append(b.tests[words[1]], words[2:]...)
		}
	}
	return b
}

// withProgram makes a program of a package with the bug in it, by the given go command, and deletes it after use.
func (b *bug) withProgram(pkg string, command []string, use func(program string) error) error {
	dir, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	program := filepath.Join(dir, "program")
	if err := b.edits.Build(".", pkg, program, command...); err != nil {
		return err
	}
	return use(program)
}
