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

const (
	// A hunt by power cuts plays four seeds at a time on each of these.
	powercutCores = 4
	// A test on the real clock must not fail for want of CPU, or it would seem to find any bug.
	timedCores = 2
)

// onCores returns a command's environment with a limit. Without one, each of the hunts that run side by side would try to fill the machine.
func onCores(cmd *exec.Cmd, cores int) []string {
	return append(cmd.Environ(), fmt.Sprint("GOMAXPROCS=", cores))
}

func testHunters(cores int) []hunter {
	return []hunter{{func(b *bug) (string, error) { return failNamedTests(b, cores) }, cores}}
}

// failNamedTests requires that each test fails by itself.
func failNamedTests(b *bug, cores int) (how string, err error) {
	how = "fails"
	for pkg, tests := range b.tests {
		how += " " + strings.ReplaceAll(strings.Join(tests, " "), storyTest, "")
		err = errors.Join(err, b.withProgram(pkg, []string{"test", "-c", "-vet=off"}, cores, func(program string) (err error) {
			for _, test := range tests {
				err = errors.Join(err, fail(program, pkg, test, cores))
			}
			return err
		}))
	}
	return how, err
}

// fail does not take a timeout for a failure, since a busy machine could cause one.
func fail(program, pkg, test string, cores int) error {
	cmd := exec.Command(program, "-test.timeout=2m", "-test.run=^"+strings.ReplaceAll(test, "/", "$/^")+"$")
	cmd.Dir, cmd.Env = pkg, onCores(cmd, cores)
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
	cmd.Env = onCores(cmd, cores)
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
	spans   func(lucky uint64) (early span, late []span)
	replay  func(seed uint64) error // Without any bug.
}

var simulator = search{[]string{"sim"}, simulatorSpans, func(seed uint64) error {
	_, err := sim.Run(seed, nil, false)
	return err
}}

var squeezer = search{[]string{"squeeze", "--reached"}, squeezeSpans, func(seed uint64) error {
	if broken := squeeze.Run(squeeze.Draw(seed, squeeze.Reached), nil, "").Broken; len(broken) > 0 {
		return broken[0]
	}
	return nil
}}

// A span is so many seeds, a step apart.
type span struct{ first, step, runs uint64 }

func (s span) flags() []string {
	flags := []string{fmt.Sprint("--seed=", s.first), fmt.Sprint("--runs=", s.runs)}
	if s.step > 1 {
		flags = append(flags, fmt.Sprint("--step=", s.step))
	}
	return flags
}

const (
	// Most bugs show within so many seeds. A core each wastes no seeds on those, and then each of the others has every core.
	firstSeeds = 100
	// Many bugs show only with some knobs, in one variant. So after the seed that last found one, this many are tried that draw the
	// same knobs, and then this many that play the same variants.
	kinSeeds, likeSeeds = 500, 1000
)

func simulatorSpans(lucky uint64) (early span, late []span) {
	if lucky == 0 {
		first := min(firstSeeds, *simSeeds)
		return span{1, 1, first}, []span{{1 + first, 1, *simSeeds - first}}
	}
	return span{lucky, sim.Kin, firstSeeds}, []span{
		{lucky + firstSeeds*sim.Kin, sim.Kin, min(kinSeeds, *simSeeds)},
		{lucky % sim.Kin, sim.Period, min(likeSeeds, *simSeeds)},
		{1, 1, *simSeeds},
	}
}

func squeezeSpans(lucky uint64) (early span, late []span) {
	if lucky != 0 {
		early = span{lucky, 1, 1}
	}
	return early, []span{{1, 1, *squeezeSeeds}}
}

// hunters try a bug's early seeds on one core, and then its late ones on all.
func (s search) hunters(lucky *seeds) []hunter {
	cores := runtime.GOMAXPROCS(0)
	first := func(b *bug) (how string, err error) {
		early, _ := s.spans(lucky.of(b))
		if how, err = s.hunt(b, lucky, 1, early); errors.Is(err, errNoSeed) {
			err = errLater
		}
		return how, err
	}
	second := func(b *bug) (how string, err error) {
		_, late := s.spans(lucky.of(b))
		return s.hunt(b, lucky, cores, late...)
	}
	return []hunter{{first, 1}, {second, cores}}
}

func (s search) hunt(b *bug, lucky *seeds, cores int, spans ...span) (how string, err error) {
	err = b.withProgram("cmd/tenure-lab", []string{"build"}, cores, func(program string) error {
		for _, tried := range slices.DeleteFunc(spans, func(s span) bool { return s.runs == 0 }) {
			seed, promise, err := firstFailure(program, cores, slices.Concat(s.command, tried.flags())...)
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
	err = b.withProgram("verify/powercut/search", []string{"build"}, powercutCores, func(program string) error {
		seed, promise, err := firstFailure(program, runtime.GOMAXPROCS(0), fmt.Sprint("-runs=", *powercutSeeds), fmt.Sprint("-parallel=", parallel))
		how = fmt.Sprintf("power cuts of seed %d break %q", seed, promise)
		return err
	})
	return how, err
}
