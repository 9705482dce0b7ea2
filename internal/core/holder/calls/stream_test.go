package calls

import (
	"testing"

	"tenure/internal/core/mono"
)

// A handshake may be knocked on and abandoned in one flush, and a laden session pinged and left.
func TestNothingIsSentToASessionThatIsHungUpInTheSameFlush(t *testing.T) {
	var out Traffic
	table := New(Config{}, new(mono.Alarm), &out)
	left, kept := table.OpenStream(1), table.OpenStream(2)
	table.Knock(left)
	table.Probe(1, left, Data)
	table.Knock(kept)
	table.CloseStream(left)
	if len(out.Sends) != 1 || out.Sends[0].Session != 2 {
		t.Errorf("the sends are %v", out.Sends)
	}
}
