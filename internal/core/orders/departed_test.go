package orders

import (
	"strconv"
	"testing"
)

func TestAShardThatIsNoLongerRememberedGetsNoEarlierDate(t *testing.T) {
	const last = 3*maxDeparted + 10
	var d departed
	for i := range uint64(last) {
		d.note(strconv.FormatUint(i, 10), i)
	}
	for i := range uint64(last) {
		if got := d.date(strconv.FormatUint(i, 10)); got < i || got > i && i >= last-maxDeparted {
			t.Fatalf("the shard that left at %d is dated %d", i, got)
		}
	}
	if kept := len(d.newer) + len(d.older); kept > 2*maxDeparted {
		t.Errorf("%d names are kept", kept)
	}
}
