//go:build linux

package main

import (
	"testing"
	"time"
)

func TestTwoPrimariesAreToldFromAFailover(t *testing.T) {
	a, b, aAgain := postmaster{"a", 1}, postmaster{"b", 2}, postmaster{"a", 3}
	type answer struct {
		who          postmaster
		asked, heard int64
	}
	for name, c := range map[string]struct {
		answers []answer
		two     bool
	}{
		"a failover, and one back":        {[]answer{{a, 0, 1}, {a, 2, 3}, {b, 4, 5}, {b, 6, 7}, {aAgain, 8, 9}, {aAgain, 10, 11}}, false},
		"an old answer that comes late":   {[]answer{{a, 0, 1}, {b, 4, 5}, {b, 6, 7}, {a, 2, 9}}, false},
		"the old primary goes on":         {[]answer{{a, 0, 1}, {b, 2, 3}, {a, 4, 5}}, true},
		"it wakes when the other is gone": {[]answer{{a, 0, 1}, {b, 2, 3}, {b, 4, 5}, {a, 50, 51}}, true},
	} {
		p, two := primaries{seen: map[postmaster]interval{}}, false
		for _, answer := range c.answers {
			two = p.note(answer.who, time.Unix(answer.asked, 0), time.Unix(answer.heard, 0)) != nil || two
		}
		if two != c.two {
			t.Errorf("%s: two primaries are reported: %v", name, two)
		}
	}
}
