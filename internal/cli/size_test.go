package cli

import "testing"

func TestSizesHaveUnits(t *testing.T) {
	for text, want := range map[string]size{"4096B": 4096, "100000": 100_000, "64MiB": 64 << 20, "1.5 GB": 1_500_000_000, "2gib": 2 << 30, "0": 0} {
		var got size
		if err := got.UnmarshalText([]byte(text)); err != nil || got != want {
			t.Errorf("%s is read as %d (%v), want %d", text, got, err, want)
		}
	}
	for _, text := range []string{"", "-1", "MiB", "10 parsecs", "9EiB", "8", "0.5", "4096"} {
		var got size
		if got.UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q is read as %d, want an error", text, got)
		}
	}
}
