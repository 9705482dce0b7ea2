//go:build linux

package main

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func read(t *testing.T, name string) string {
	text, err := os.ReadFile(filepath.Join("../..", name))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestEachExceptionNamesAStoryAndAKnownIssue(t *testing.T) {
	issues := read(t, "README.md")
	for _, e := range exceptions {
		if !strings.Contains(issues, "\n- **["+e.issue+"](") {
			t.Errorf("%s is not among the known issues", e.issue)
		}
		if !slices.ContainsFunc(allStories(), func(s story) bool { named, _ := path.Match(e.stories, s.String()); return named }) {
			t.Errorf("%s is no story", e.stories)
		}
	}
}

func TestAnExceptionExcusesOnlyItsOwnStoryAndSymptom(t *testing.T) {
	cancelled, other := story{"postgres", "cancel-commit", leading, "crash"}, story{"postgres", "empty", leading, "crash"}
	for _, c := range []struct {
		story         story
		failure, want string
	}{
		{cancelled, lostWrites + ": 1", excused},
		{cancelled, noFailover, failed},
		{cancelled, "void: " + lostWrites, void},
		{other, lostWrites + ": 1", failed},
		{story{"mariadb", "lock-out-standbys", leading, "crash"}, notWhole + "; " + lostWrites, failed},
		{other, "", passed},
	} {
		if got, _ := c.story.verdict(c.failure); got != c.want {
			t.Errorf("%v with %q is %s, and should be %s", c.story, c.failure, got, c.want)
		}
	}
}

// A script under a misspelt name would never run.
func TestEachScriptIsOfAVerbAndEachVerbHasAStory(t *testing.T) {
	for database, e := range engines {
		for name := range e.administration().verbs {
			if _, ok := verbs[name]; !ok {
				t.Errorf("%s has a script for %s, which is no verb", database, name)
			}
		}
	}
	for name := range verbs {
		if !slices.ContainsFunc(allStories(), func(s story) bool { return s.verb == name }) {
			t.Errorf("no database has %s", name)
		}
	}
}
