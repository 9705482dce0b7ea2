package holder

import (
	"testing"
	"time"

	"tenure/verify/known"
)

func TestANodeDialsLessAsAnOutageLasts(t *testing.T) {
	bug := known.Bug(t, "fleet-dials-hard")
	w, _ := newWorld(1, Config{Servers: []string{"s1", "s2", "s3"}})
	w.advance(20 * time.Second)
	w.states = map[string]string{"s1": down, "s2": down, "s3": down}
	w.advance(30 * time.Second)
	w.dials = nil
	if w.advance(time.Minute); len(w.dials) > 3*30 {
		bug.Errorf("it has dialed three dead servers %d times in a minute", len(w.dials))
	}
}
