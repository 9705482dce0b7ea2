//go:build linux

package main

import (
	"errors"
	"slices"
	"testing"
)

func TestAReignIsReachedWithItsFirstRecord(t *testing.T) {
	h := history{{}, {Token: 5, Start: 100}, {Token: 9, Start: 200}}
	for end, reigns := range map[lsn]int{50: 1, 100: 1, 101: 2, 200: 2, 201: 3} {
		if got := h.reached(end); !slices.Equal(got, h[:reigns]) {
			t.Errorf("a WAL that ends at %d has reached %v", end, got)
		}
	}
}

func TestAHistoryIsReadFromATimelinesFile(t *testing.T) {
	const promoted = "\n1\t0/64\tno recovery target specified\n"
	h := history{{}, {Token: 5, Start: 100}, {Token: 9, Start: 200}}
	for text, want := range map[string]history{
		"":                        h[:1],
		h[1].comment():            h[:2],
		h[1].comment() + promoted: h[:2],
		h[1].comment() + promoted + h[2].comment(): h,
		promoted:                  nil,
		promoted + h[1].comment(): nil,
		h[1].comment() + promoted + "2\t0/C8\tby hand\n": nil,
	} {
		if got, err := parseHistory(text); !slices.Equal(got, want) || errors.Is(err, errNoToken) != (want == nil) {
			t.Errorf("%q is %v, %v", text, got, err)
		}
	}
}

func TestAnAdoptedHistoryHasNoTokens(t *testing.T) {
	restored := reign{Token: 5, Start: 100}.comment() + "1\t0/64\tpromoted\n\n2\t0/C8\tbefore 2027-01-05\n"
	adopted := withoutTokens(restored, 5)
	if h, err := parseHistory(adopted); !slices.Equal(h, history{{}, {Start: 100}, {Start: 200}, {Start: 200}, {Start: 200}}) {
		t.Errorf("%q is %v, %v", adopted, h, err)
	}
	if _, err := parseHistory(adopted + "5\t0/FF\tby hand\n"); !errors.Is(err, errNoToken) {
		t.Errorf("the numbers that were skipped hide a promotion by hand: %v", err)
	}
}

func TestALaterReignCoversALongerWAL(t *testing.T) {
	ascending := []position{{Reign: 5, End: 150}, {Reign: 5, End: 900}, {Reign: 9, End: 201}}
	for i, p := range ascending {
		for j, q := range ascending {
			if p.covers(q) != (i >= j) {
				t.Errorf("%+v covers %+v: %v", p, q, p.covers(q))
			}
		}
	}
}

func TestRoutes(t *testing.T) {
	primary := history{{}, {Token: 5, Start: 100}, {Token: 9, Start: 200}, {Token: 12, Start: 300}}
	for name, test := range map[string]struct {
		ours history
		end  lsn
		want route
	}{
		"in the primary's reign":             {primary, 900, byStreaming},
		"just where the primary took over":   {primary[:3], 300, byStreaming},
		"past that":                          {primary[:3], 301, byRewinding},
		"two reigns behind":                  {primary[:2], 150, byStreaming},
		"past the end of an earlier reign":   {primary[:2], 250, byRewinding},
		"the same timeline, at the same LSN": {append(primary[:3:3], reign{Token: 11, Start: 300}), 310, byCloning},
		"more timelines than the primary":    {append(primary[:3:3], reign{Token: 10, Start: 290}, reign{Token: 11, Start: 295}), 299, byCloning},
	} {
		if got := test.ours.routeTo(primary, test.end); got != test.want {
			t.Errorf("%s: route %d, not %d", name, got, test.want)
		}
	}
}
