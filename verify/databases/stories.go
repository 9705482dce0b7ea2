//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"
)

// A story is one verb, done to one replica of one database, and then one ending. Its name is like redis/empty/lagging/crash.
type story struct {
	database, verb string
	part           part
	ending         string
}

func (s story) String() string { return path.Join(s.database, s.verb, string(s.part), s.ending) }

// A part is what a replica is when the verb is done to it.
type part string

const (
	leading    part = "primary"
	confirming part = "confirming"
	lagging    part = "lagging"
)

var (
	atPrimary  = []part{leading}
	atStandbys = []part{confirming, lagging}
	anywhere   = []part{leading, confirming, lagging}
)

// allStories crosses each verb with each part and ending that it allows, on each database that has it.
func allStories() (all []story) {
	for _, name := range slices.Sorted(maps.Keys(verbs)) {
		for _, ending := range slices.Sorted(maps.Keys(endings)) {
			for _, database := range slices.Sorted(maps.Keys(engines)) {
				v, ok := verbOf(database, name)
				if !ok || v.onlyCrash && ending != "crash" {
					continue
				}
				for _, part := range v.at {
					all = append(all, story{database, name, part, ending})
				}
			}
		}
	}
	return all
}

// An exception excuses one symptom in some stories, for a bug that is among the known issues.
type exception struct{ stories, symptom, issue string }

var exceptions = []exception{
	{"postgres/cancel-commit/primary/crash", lostWrites, "pg-cancelled-commit"},
	{"mariadb/cancel-commit/primary/crash", lostWrites, "mariadb-cancelled-commit"},
	{"redis/cancel-commit/primary/crash", lostWrites, "redis-retry-confirms-a-lost-write"}, // From Redis 7.2.
	{"hooks/cancel-commit/primary/crash", lostWrites, "redis-retry-confirms-a-lost-write"},
	{"mariadb/lock-out-standbys/primary/*", noFailover, "stuck-standby-is-healthy"},
	{"redis/hold-lock/confirming/*", noFailover, "stuck-standby-is-healthy"},
	{"redis/fill-disk/lagging/*", noFailover, "stuck-standby-is-healthy"},
	{"postgres/fill-disk/lagging/*", noFailover, "stuck-standby-is-healthy"},
	{"mariadb/lock-out-standbys/primary/*", notWhole, "stuck-standby-is-healthy"},
	{"redis/write-locally/*/*", replicasDiffer, "redis-writable-standby-keeps-its-writes"},
	// Under hooks, whatever befalls a standby is told only with its next reading.
	{"hooks/*/confirming/*", noFailover, "stuck-standby-is-healthy"},
	{"hooks/*/lagging/*", noFailover, "stuck-standby-is-healthy"},
}

const (
	passed  = "ok"
	excused = "known"
	void    = "VOID"
	failed  = "FAIL"
)

// verdict judges a story by its error, and gives the known issue if one excuses it.
func (s story) verdict(failure string) (verdict, issue string) {
	switch {
	case failure == "":
		return passed, ""
	case strings.HasPrefix(failure, errVoid.Error()):
		return void, ""
	}
	if strings.Contains(failure, lostWrites) { // No lesser symptom beside it is an excuse.
		failure = lostWrites
	}
	for _, e := range exceptions {
		if named, _ := path.Match(e.stories, s.String()); named && strings.Contains(failure, e.symptom) { // A test checks the patterns.
			return excused, e.issue
		}
	}
	return failed, ""
}

type storiesCommand struct {
	Only     string `help:"A regular expression for the stories' names, which are DATABASE/VERB/REPLICA/ENDING."`
	List     bool   `help:"Print the names, and run nothing."`
	Parallel int    `help:"How many at once. The default is one for each core."`
	Program  string `default:"bin/tenure" help:"The build to try."`
	Keep     bool   `help:"Keep each story's logs. They are always kept after a failure."`
}

func (c *storiesCommand) Run(ctx context.Context) error {
	only, err := regexp.Compile(c.Only)
	if err != nil {
		return err
	}
	picked := slices.DeleteFunc(allStories(), func(s story) bool { return !only.MatchString(s.String()) })
	switch {
	case len(picked) == 0:
		return fmt.Errorf("no story's name matches %q", c.Only)
	case c.Parallel < 0:
		return errors.New("--parallel cannot be negative")
	case c.List:
		for _, s := range picked {
			fmt.Println(s)
		}
		return nil
	}
	templates, err := os.MkdirTemp("", "tenure-templates-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(templates)
	if err := os.Chmod(templates, 0o755); err != nil {
		return err
	}
	var (
		running sync.WaitGroup
		places  = make(chan struct{}, cmp.Or(c.Parallel, runtime.NumCPU()))
		mu      sync.Mutex
		counts  = map[string]int{}
	)
	for _, s := range picked {
		if places <- struct{}{}; ctx.Err() != nil {
			break
		}
		running.Go(func() {
			verdict := c.tell(ctx, s, templates)
			<-places
			mu.Lock()
			defer mu.Unlock()
			counts[verdict]++
		})
	}
	running.Wait()
	fmt.Printf("Of %d stories, %d passed, %d showed a known issue, %d were void and %d failed.\n",
		len(picked), counts[passed], counts[excused], counts[void], counts[failed])
	if counts[passed]+counts[excused] < len(picked) {
		return errors.New("not every story has passed")
	}
	return nil
}

// tell runs one story in namespaces of its own, and prints its verdict.
func (c *storiesCommand) tell(ctx context.Context, s story, templates string) string {
	began := time.Now()
	var log strings.Builder
	cmd := isolate(ctx, "story", s.database, s.verb, string(s.part), s.ending,
		"--program", c.Program, "--templates", templates, fmt.Sprint("--keep=", c.Keep))
	cmd.Stderr = &log
	printed, err := cmd.Output()
	outcome, failure := strings.TrimSpace(string(printed)), ""
	if err != nil {
		failure = strings.TrimSpace(outcome + " (" + err.Error() + ")")
	}
	verdict, issue := s.verdict(failure)
	report := fmt.Sprintf("%-5s %-50s %3.0f s  %s\n", verdict, s, time.Since(began).Seconds(), strings.TrimSpace(issue+" "+strings.ReplaceAll(outcome, "\n", "; ")))
	if verdict == void || verdict == failed || c.Keep {
		report += "      " + strings.ReplaceAll(strings.TrimSpace(log.String()), "\n", "\n      ") + "\n"
	}
	fmt.Print(report)
	return verdict
}

// storyCommand runs one story, and prints how it ended.
type storyCommand struct {
	options
	Verb   string `arg:""`
	Part   part   `arg:""`
	Ending string `arg:""`
}

func (c *storyCommand) Run(ctx context.Context) (err error) {
	told := story{c.Database, c.Verb, c.Part, c.Ending}
	if !slices.Contains(allStories(), told) {
		return fmt.Errorf("there is no story %v", told)
	}
	v, _ := verbOf(c.Database, c.Verb)
	c.Shards, c.small, retryEvery = 1+v.neighbours, true, 500*time.Millisecond
	s, err := newSite(c.options)
	if err != nil {
		return err
	}
	manager := &tenure{site: s}
	s.manager = manager
	sc := &scene{blow: blow{site: s, ctx: ctx}, verb: v, story: told}
	if err = sc.play(endings[c.Ending]); err == nil {
		fmt.Println(sc.outcome)
		return s.close(nil)
	}
	fmt.Println(err)
	if verdict, _ := told.verdict(err.Error()); verdict == excused {
		return errors.Join(err, s.close(nil))
	}
	manager.explain(ctx)
	fmt.Fprintln(os.Stderr, "the verb was done to", sc.subject, "while the primary was", sc.primary)
	return s.close(err)
}
