// Package known marks a test as expected to fail, for a bug that the README lists.
//
// Such a test is written as if the bug were fixed, but reports the bug's symptom to its mark:
//
//	bug := known.Bug(t, "NAME")
//	...
//	if refusal.RetryAfter == 0 {
//		bug.Errorf("%v has no hint", refusal)
//	}
//
// Whatever it reports to t still fails it, so a test that never reached its situation is not taken for one
// that showed the bug. Whoever fixes the bug writes t for bug, and has its regression test.
//
// With TENURE_KNOWN=fail in the environment the marks do nothing, and each bug that shows fails its test.
package known

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"
)

// A Mark stands in for a test wherever that reports a known bug. Subtests and goroutines may share it.
type Mark struct {
	t     testing.TB
	name  string
	shown atomic.Bool
}

// Bug marks a test that shows the named bug in every run. The test fails if it ends and has not.
func Bug(t testing.TB, name string) *Mark {
	return mark(t, name, t.Errorf, "%s no longer shows: if it is fixed, remove this mark and its line in the README")
}

// Sometimes marks a test that depends on chance or on real time, so that a run without the bug proves nothing.
func Sometimes(t testing.TB, name string) *Mark {
	return mark(t, name, t.Logf, "%s did not show in this run")
}

// ByHand is Sometimes for a test that needs minutes or a quiet machine. It is skipped unless TENURE_KNOWN is set, as by `make known`.
//
// The variable gains those tests, and is off because CI has neither the time nor the quiet; no figure is recorded. Turn it on when
// working on such a bug, with the value `fail` to have the bug fail its test. There is no journal entry.
func ByHand(t testing.TB, name string) *Mark {
	if os.Getenv("TENURE_KNOWN") == "" {
		t.Skipf("%s takes too long to show; run it with `make known`", name)
	}
	return Sometimes(t, name)
}

func mark(t testing.TB, name string, report func(string, ...any), absent string) *Mark {
	m := &Mark{t: t, name: name}
	t.Cleanup(func() {
		if !m.shown.Load() && !t.Failed() && !t.Skipped() && !unmarked() {
			report(absent, name)
		}
	})
	return m
}

// Errorf records that the bug has shown. The test goes on.
func (m *Mark) Errorf(format string, args ...any) {
	m.t.Helper()
	m.shown.Store(true)
	if unmarked() {
		m.t.Errorf("%s: %s", m.name, fmt.Sprintf(format, args...))
	} else {
		m.t.Logf("expected failure, %s: %s", m.name, fmt.Sprintf(format, args...))
	}
}

// Shown reports whether the bug has shown, so that a search can stop at the first seed that has it.
func (m *Mark) Shown() bool { return m.shown.Load() }

func unmarked() bool { return os.Getenv("TENURE_KNOWN") == "fail" }
