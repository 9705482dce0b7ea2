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

// search returns the first failure that a program prints. Hunts start from seed 1, so the seed is also about how many it took.
func search(b *bug, cores int, pkg string, args ...string) (seed uint64, promise string, err error) {
	err = b.withProgram(pkg, []string{"build"}, func(program string) error {
		cmd := exec.Command(program, args...)
		cmd.Dir = filepath.Dir(program) // Whatever it leaves is deleted with it.
		cmd.Env = append(cmd.Environ(), fmt.Sprint("GOMAXPROCS=", cores))
		out, err := cmd.Output()
		found := failure.FindSubmatch(out)
		if found == nil {
			return cmp.Or(err, errNoSeed)
		}
		promise = string(found[2])
		seed, err = strconv.ParseUint(string(found[1]), 10, 64)
		return err
	})
	return seed, promise, err
}

// simulator hunts through a range of seeds.
func simulator(first, last, cores int) hunter {
	return hunter{cores: cores, find: func(b *bug) (how string, err error) {
		seed, promise, err := search(b, cores, "cmd/tenure-lab", "sim", fmt.Sprint("--seed=", first), fmt.Sprint("--runs=", last-first+1))
		switch {
		case errors.Is(err, errNoSeed) && last < *simSeeds:
			return "", errLater
		case err != nil:
			return "", err
		}
		if _, err := sim.Run(seed, nil, false); err != nil {
			return "", fmt.Errorf("seed %d fails without the bug too: %w", seed, err)
		}
		return fmt.Sprintf("simulated seed %d breaks %q", seed, promise), nil
	}}
}

func squeezeServers(b *bug) (how string, err error) {
	seed, rule, err := search(b, runtime.GOMAXPROCS(0), "cmd/tenure-lab", "squeeze", "--seed=1", fmt.Sprint("--runs=", *squeezeSeeds), "--reached")
	if err != nil {
		return "", err
	}
	if broken := squeeze.Run(squeeze.Draw(seed, squeeze.Reached), nil, "").Broken; len(broken) > 0 {
		return "", fmt.Errorf("squeeze %d fails without the bug too: %w", seed, broken[0])
	}
	return fmt.Sprintf("squeeze %d breaks %q", seed, rule), nil
}

// cutPower cannot replay the seed without the bug. That the same search passes without it is for `make powercut` to show.
func cutPower(b *bug) (how string, err error) {
	parallel := 4 * min(powercutCores, runtime.GOMAXPROCS(0))
	seed, promise, err := search(b, runtime.GOMAXPROCS(0), "verify/powercut/search", fmt.Sprint("-runs=", *powercutSeeds), fmt.Sprint("-parallel=", parallel))
	return fmt.Sprintf("power cuts of seed %d break %q", seed, promise), err
}
