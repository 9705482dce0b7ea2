package comparison

import (
	"slices"
	"testing"
)

func TestSlicesAddUpToTheWholeStateInAnyOrder(t *testing.T) {
	for name, c := range map[string]struct {
		slices []span
		want   spans
	}{
		"in turn":              {[]span{{"", "c"}, {"c", "f"}, {"f", ""}}, spans{everyKey}},
		"from the middle":      {[]span{{"c", "f"}, {"f", ""}, {"", "d"}}, spans{everyKey}},
		"with a round missed":  {[]span{{"", "c"}, {"f", ""}}, spans{{"", "c"}, {"f", ""}}},
		"without the last":     {[]span{{"", "f"}, {"c", "d"}}, spans{{"", "f"}}},
		"with other bounds":    {[]span{{"", "c"}, {"f", ""}, {"b", "g"}}, spans{everyKey}},
		"without the first":    {[]span{{"c", ""}, {"d", "e"}}, spans{{"c", ""}}},
		"as a single slice is": {[]span{{"", ""}}, spans{everyKey}},
	} {
		var all spans
		for _, s := range c.slices {
			all = all.with(s)
		}
		if !slices.Equal(all, c.want) || all.cover(everyKey) != (c.want[0] == everyKey) {
			t.Errorf("%s: they add up to %q", name, all)
		}
	}
}
