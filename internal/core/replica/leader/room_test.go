package leader

import "testing"

func TestIntentsCannotUseUpAnOverdrawnReserve(t *testing.T) {
	const size = 1 << 10
	r := room{overdrawn: true}
	for spent := 0; spent < lastIntents; spent += size {
		if !r.spendOnIntent(size) {
			t.Fatalf("an intent is refused after %d bytes", spent)
		}
	}
	if r.spendOnIntent(size) {
		t.Error("intents have no limit")
	}
}
