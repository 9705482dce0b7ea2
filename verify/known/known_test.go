package known

import "testing"

// A trial is a test whose verdict can be read.
type trial struct {
	testing.TB
	errors  int
	skipped bool
	cleanup func()
}

func (t *trial) Errorf(string, ...any) { t.errors++ }
func (t *trial) Logf(string, ...any)   {}
func (t *trial) Failed() bool          { return t.errors > 0 }
func (t *trial) Skipped() bool         { return t.skipped }
func (t *trial) Cleanup(f func())      { t.cleanup = f }

func TestVerdicts(t *testing.T) {
	var (
		shows   = func(_ *trial, bug *Mark) { bug.Errorf("the symptom") }
		isGone  = func(*trial, *Mark) {}
		breaks  = func(t *trial, _ *Mark) { t.Errorf("no server started") }
		doesAll = func(t *trial, bug *Mark) { shows(t, bug); breaks(t, bug) }
		skips   = func(t *trial, _ *Mark) { t.skipped = true }
	)
	for _, c := range []struct {
		name   string
		env    string
		mark   func(testing.TB, string) *Mark
		body   func(*trial, *Mark)
		errors int
	}{
		{"the bug shows", "", Bug, shows, 0},
		{"the bug is gone", "", Bug, isGone, 1},
		{"the set-up fails", "", Bug, breaks, 1},
		{"the bug excuses nothing else", "", Bug, doesAll, 1},
		{"the test is skipped", "", Bug, skips, 0},
		{"a rare bug shows", "", Sometimes, shows, 0},
		{"a rare bug does not", "", Sometimes, isGone, 0},
		{"a rare bug's set-up fails", "", Sometimes, breaks, 1},
		{"unmarked, the bug shows", "fail", Bug, shows, 1},
		{"unmarked, the bug is gone", "fail", Bug, isGone, 0},
	} {
		t.Setenv("TENURE_KNOWN", c.env)
		test := &trial{TB: t}
		c.body(test, c.mark(test, "a-bug"))
		if test.cleanup(); test.errors != c.errors {
			t.Errorf("%s: %d errors, want %d", c.name, test.errors, c.errors)
		}
	}
}
