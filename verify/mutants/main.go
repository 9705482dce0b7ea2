// Mutants shows that the simulator's checks can fail. It plants each bug in bugs/, one at a time, in a
// build of tenure-lab, and runs the ordinary random search until that finds it. Run it from the root of
// the repository, with the names of some bugs or with none.
//
// A bug is a description and then edits, which `go build -overlay` applies without touching the source:
//
//	@@ internal/core/lease/office.go
//	-lines that occur exactly once in that file
//	+the lines to put in their place
//
// It shows the same of the scripted stories in package replica. A line "Stories: NAME..." in a description
// says which must fail with that bug. The bugs in guards/ are planted for the stories alone.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tenure/verify/sim"
)

func main() {
	runs := flag.Int("runs", 30_000, "how many seeds to try before a bug counts as missed")
	storiesOnly := flag.Bool("stories", false, "leave out the random search")
	flag.Parse()
	ok := tellStories(flag.Args())
	if !*storiesOnly && !search(flag.Args(), *runs) || !ok {
		os.Exit(1)
	}
}

func nameOf(path string) string { return strings.TrimSuffix(filepath.Base(path), ".txt") }

func search(only []string, runs int) (ok bool) {
	paths, _ := filepath.Glob("verify/mutants/bugs/*.txt")
	hunted, missed := 0, 0
	for _, path := range paths {
		name := nameOf(path)
		if len(only) > 0 && !slices.Contains(only, name) {
			continue
		}
		hunted++
		if seed, promise, err := hunt(path, runs); err != nil {
			missed++
			fmt.Printf("%-28s NOT FOUND: %v\n", name, err)
		} else {
			fmt.Printf("%-28s seed %5d breaks %q\n", name, seed, promise)
		}
	}
	fmt.Printf("%d of %d bugs found\n", hunted-missed, hunted)
	return missed == 0 && hunted > 0
}

var failure = regexp.MustCompile(`(?m)^seed (\d+): at [\d.]+ s, ([^:]+):`)

// hunt returns the first seed that fails with the bug. The search starts from 1, so that is also how
// many it took.
func hunt(path string, runs int) (seed uint64, promise string, err error) {
	dir, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return 0, "", err
	}
	defer os.RemoveAll(dir)
	program, err := build(path, dir, "./cmd/tenure-lab", "build")
	if err != nil {
		return 0, "", err
	}
	out, err := exec.Command(program, "sim", "--seed=1", fmt.Sprint("--runs=", runs)).Output()
	found := failure.FindSubmatch(out)
	if found == nil {
		return 0, "", errors.Join(fmt.Errorf("none of %d seeds broke a promise", runs), err)
	}
	seed, _ = strconv.ParseUint(string(found[1]), 10, 64)
	if _, err := sim.Run(seed, nil, false); err != nil {
		return 0, "", fmt.Errorf("seed %d fails without the bug too: %w", seed, err)
	}
	return seed, string(found[2]), nil
}

// build makes a program of a package with the bug in it, by the given go command.
func build(path, dir, pkg string, command ...string) (program string, err error) {
	sources, err := plant(path)
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for file, source := range sources {
		replace[file] = filepath.Join(dir, strings.ReplaceAll(file, "/", "-"))
		err = errors.Join(err, os.WriteFile(replace[file], []byte(source), 0o600))
	}
	overlay, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "program")
	encoded, _ := json.Marshal(map[string]any{"Replace": replace})
	if err := errors.Join(err, os.WriteFile(overlay, encoded, 0o600)); err != nil {
		return "", err
	}
	if out, err := exec.Command("go", append(command, "-overlay", overlay, "-o", program, pkg)...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build: %w\n%s", err, out)
	}
	return program, nil
}

// plant returns the files that a bug edits, with its edits made.
func plant(path string) (sources map[string]string, err error) {
	bug, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	sources = map[string]string{}
	for _, edit := range strings.Split(string(bug), "\n@@ ")[1:] {
		file, lines, _ := strings.Cut(edit, "\n")
		if sources[file] == "" {
			source, err := os.ReadFile(file)
			if err != nil {
				return nil, err
			}
			sources[file] = string(source)
		}
		old := marked(lines, "-")
		if n := strings.Count(sources[file], old); n != 1 {
			return nil, fmt.Errorf("the bug is out of date: %s has this %d times:\n%s", file, n, old)
		}
		sources[file] = strings.Replace(sources[file], old, marked(lines, "+"), 1)
	}
	return sources, nil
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
