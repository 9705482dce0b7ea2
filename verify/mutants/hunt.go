package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"tenure/verify/sim"
	"tenure/verify/sim/squeeze"
)

// A hunt by power cuts plays four seeds at a time on each of these.
const powercutCores = 4

// failNamedTests requires that each test fails by itself.
func failNamedTests(b *bug) (how string, err error) {
	how = "fails"
	for pkg, tests := range b.tests {
		how += " " + strings.ReplaceAll(strings.Join(tests, " "), storyTest, "")
		err = errors.Join(err, b.withProgram(pkg, []string{"test", "-c", "-vet=off"}, func(program string) (err error) {
			for _, test := range tests {
				err = errors.Join(err, fail(program, pkg, test))
			}
			return err
		}))
	}
	return how, err
}

// fail does not take a timeout for a failure, since a busy machine could cause one.
func fail(program, pkg, test string) error {
	cmd := exec.Command(program, "-test.timeout=2m", "-test.run=^"+strings.ReplaceAll(test, "/", "$/^")+"$")
	cmd.Dir = pkg
	if out, _ := cmd.Output(); !bytes.Contains(out, []byte("--- FAIL: "+test+" ")) {
		return fmt.Errorf("%s does not fail", test)
	}
	return nil
}

var failure = regexp.MustCompile(`(?m)^seed (\d+): at [\d.]+ s, ([^:]+):`)

var errNoSeed = errors.New("no seed broke a promise")

// firstFailure runs a search, and returns the first failure that it prints.
func firstFailure(program string, cores int, args ...string) (seed uint64, promise string, err error) {
	cmd := exec.Command(program, args...)
	cmd.Dir = filepath.Dir(program) // Whatever it leaves is deleted with it.
	cmd.Env = append(cmd.Environ(), fmt.Sprint("GOMAXPROCS=", cores))
	out, err := cmd.Output()
	found := failure.FindSubmatch(out)
	if found == nil {
		return 0, "", cmp.Or(err, errNoSeed)
	}
	seed, err = strconv.ParseUint(string(found[1]), 10, 64)
	return seed, string(found[2]), err
}

// A search is a command of tenure-lab whose seeds replay.
type search struct {
	command []string
	replay  func(seed uint64) error // Without any bug.
}

var simulator = search{[]string{"sim"}, func(seed uint64) error {
	_, err := sim.Run(seed, nil, false)
	return err
}}

var squeezer = search{[]string{"squeeze", "--reached"}, func(seed uint64) error {
	if broken := squeeze.Run(squeeze.Draw(seed, squeeze.Reached), nil, "").Broken; len(broken) > 0 {
		return broken[0]
	}
	return nil
}}

// A span is so many seeds in a row.
type span struct {
	first uint64
	runs  int
}

// hunters try the seed that last found a bug and the first few on one core, and then the rest on all.
func (s search) hunters(lucky *seeds, few, all int) []hunter {
	cores := runtime.GOMAXPROCS(0)
	early := func(b *bug) (how string, err error) {
		if how, err = s.hunt(b, lucky, 1, lucky.of(b), span{1, few}); errors.Is(err, errNoSeed) {
			err = errLater
		}
		return how, err
	}
	late := func(b *bug) (how string, err error) { return s.hunt(b, lucky, cores, span{uint64(1 + few), all - few}) }
	return []hunter{{early, 1}, {late, cores}}
}

func (s search) hunt(b *bug, lucky *seeds, cores int, spans ...span) (how string, err error) {
	err = b.withProgram("cmd/tenure-lab", []string{"build"}, func(program string) error {
		for _, tried := range slices.DeleteFunc(spans, func(s span) bool { return s.runs == 0 }) {
			args := slices.Concat(s.command, []string{fmt.Sprint("--seed=", tried.first), fmt.Sprint("--runs=", tried.runs)})
			seed, promise, err := firstFailure(program, cores, args...)
			if errors.Is(err, errNoSeed) {
				continue
			} else if err != nil {
				return err
			}
			how = fmt.Sprintf("%s seed %d breaks %q", s.command[0], seed, promise)
			if err := s.replay(seed); err != nil {
				return fmt.Errorf("%s, and fails without the bug too: %w", how, err)
			}
			lucky.note(b, seed)
			return nil
		}
		return errNoSeed
	})
	return how, err
}

// cutPower cannot replay the seed without the bug. That the same search passes without it is for `make powercut` to show.
func cutPower(b *bug) (how string, err error) {
	parallel := 4 * min(powercutCores, runtime.GOMAXPROCS(0))
	err = b.withProgram("verify/powercut/search", []string{"build"}, func(program string) error {
		seed, promise, err := firstFailure(program, runtime.GOMAXPROCS(0), fmt.Sprint("-runs=", *powercutSeeds), fmt.Sprint("-parallel=", parallel))
		how = fmt.Sprintf("power cuts of seed %d break %q", seed, promise)
		return err
	})
	return how, err
}
