package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const storyPackage = "internal/core/replica"

var storyLine = regexp.MustCompile(`(?m)^Stories: (.+)$`)

// tellStories requires each story to fail with every bug that names it, and every story to be named.
func tellStories(only []string) (ok bool) {
	paths, _ := filepath.Glob("verify/mutants/*/*.txt")
	var named []string
	ok = true
	for _, path := range paths {
		bug, err := os.ReadFile(path)
		line := storyLine.FindSubmatch(bug)
		if err == nil && (line == nil || len(only) > 0 && !slices.Contains(only, nameOf(path))) {
			continue
		}
		if err == nil {
			stories := strings.Fields(string(line[1]))
			named, err = append(named, stories...), failAll(path, stories)
		}
		if err != nil {
			ok = false
			fmt.Printf("%-28s NOT NOTICED: %v\n", nameOf(path), err)
		} else {
			fmt.Printf("%-28s fails %s\n", nameOf(path), line[1])
		}
	}
	stories, _ := filepath.Glob(storyPackage + "/testdata/scripts/*")
	for _, story := range stories {
		if len(only) == 0 && !slices.Contains(named, nameOf(story)) {
			ok = false
			fmt.Printf("no bug names the story %s\n", nameOf(story))
		}
	}
	return ok
}

func failAll(path string, stories []string) error {
	dir, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	program, err := build(path, dir, "./"+storyPackage, "test", "-c", "-vet=off")
	if err != nil {
		return err
	}
	for _, story := range stories {
		test := exec.Command(program, "-test.timeout=1m", "-test.run=^TestScripts$/^"+story+"$")
		test.Dir = storyPackage
		if out, _ := test.Output(); !bytes.Contains(out, []byte("--- FAIL: TestScripts/"+story)) {
			err = errors.Join(err, fmt.Errorf("%s does not fail", story))
		}
	}
	return err
}
