package main

import (
	"fmt"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
)

// isIn reports whether the bug is planted or described in a file or folder.
func (b *bug) isIn(place string) bool {
	within := func(file string) bool { return strings.HasPrefix(file+"/", path.Clean(place)+"/") }
	return within(path.Join("verify/mutants", b.kind, b.name+".txt")) || slices.ContainsFunc(b.edits, func(e edit) bool { return within(e.file) })
}

func (b *bug) answersTo(name string) bool { return b.name == name || b.kind == name || b.isIn(name) }

// choose returns the bugs that answer to any of the names, or all if there are none.
func choose(bugs []*bug, names []string) ([]*bug, error) {
	if len(names) == 0 {
		return bugs, nil
	}
	for _, name := range names {
		if !slices.ContainsFunc(bugs, func(b *bug) bool { return b.answersTo(name) }) {
			return nil, fmt.Errorf("%s is no bug's name, and no file or folder that has one", name)
		}
	}
	return slices.DeleteFunc(slices.Clone(bugs), func(b *bug) bool { return !slices.ContainsFunc(names, b.answersTo) }), nil
}

// changedSince returns the bugs in the files that this branch has changed or added, committed or not.
func changedSince(bugs []*bug, commit string) ([]*bug, error) {
	var files []string
	for _, args := range [][]string{{"diff", "--name-only", "--merge-base", commit, "--"}, {"ls-files", "--others", "--exclude-standard"}} {
		git := exec.Command("git", args...)
		git.Stderr = os.Stderr
		out, err := git.Output()
		if err != nil {
			return nil, fmt.Errorf("list what has changed since %s: %w", commit, err)
		}
		files = append(files, strings.Fields(string(out))...)
	}
	return slices.DeleteFunc(slices.Clone(bugs), func(b *bug) bool { return !slices.ContainsFunc(files, b.isIn) }), nil
}
