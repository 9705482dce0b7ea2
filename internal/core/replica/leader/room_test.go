package leader

import (
	"fmt"
	"testing"
)

const intentBytes = 1 << 10

// intentsOf has a node write them until it is refused, and returns their bytes.
func intentsOf(r *room, node string) (spent int) {
	for spent <= lastIntents && r.spendOnIntent(node, intentBytes) {
		spent += intentBytes
	}
	return spent
}

func TestIntentsCannotUseUpAnOverdrawnReserve(t *testing.T) {
	r, spent := &room{overdrawn: true}, 0
	for node := range 100 {
		spent += intentsOf(r, fmt.Sprint(node))
	}
	if spent != lastIntents {
		t.Errorf("intents are refused after %d bytes", spent)
	}
}

func TestOneNodesIntentsLeaveRoomForAnothers(t *testing.T) {
	r := &room{overdrawn: true}
	if first, second := intentsOf(r, "a"), intentsOf(r, "b"); first != lastIntents/2 || second != lastIntents/4 {
		t.Errorf("one node has had %d bytes, and the next %d", first, second)
	}
}
