package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// These take no build, so a change that leaves a bug behind is told at once, and not only by `make mutants`.

const root = "../.."

func allBugs(t *testing.T) []*bug {
	bugs, err := readBugs(root)
	if err != nil {
		t.Fatal(err)
	}
	return bugs
}

func TestEveryBugCanStillBePlanted(t *testing.T) {
	for _, b := range allBugs(t) {
		if _, err := b.plant(root); err != nil {
			t.Errorf("%s/%s: %v", b.kind, b.name, err)
		}
	}
}

func TestEveryBugIsHuntedByWhatExists(t *testing.T) {
	for _, b := range allBugs(t) {
		if !b.namesTests() && !b.isForSimulator() && !b.isForSqueezes() {
			t.Errorf("nothing hunts %s/%s", b.kind, b.name)
		}
		for pkg, tests := range b.tests {
			for _, test := range tests {
				if !exists(pkg, test) {
					t.Errorf("%s/%s names %s, which %s does not have", b.kind, b.name, test, pkg)
				}
			}
		}
	}
}

func exists(pkg, test string) bool {
	if story, ok := strings.CutPrefix(test, storyTest); ok && pkg == storyPackage {
		return slices.Contains(stories(), story)
	}
	function, _, _ := strings.Cut(test, "/")
	files, _ := filepath.Glob(filepath.Join(root, pkg, "*_test.go"))
	return slices.ContainsFunc(files, func(file string) bool {
		source, _ := os.ReadFile(file)
		return strings.Contains(string(source), "func "+function+"(")
	})
}

func stories() (names []string) {
	paths, _ := filepath.Glob(filepath.Join(root, storyPackage, "testdata/scripts/*"))
	for _, path := range paths {
		names = append(names, filepath.Base(path))
	}
	return names
}

func TestEveryStoryHasABugThatFailsIt(t *testing.T) {
	bugs := allBugs(t)
	for _, story := range stories() {
		if !slices.ContainsFunc(bugs, func(b *bug) bool { return slices.Contains(b.tests[storyPackage], storyTest+story) }) {
			t.Errorf("no bug names the story %s", story)
		}
	}
}
