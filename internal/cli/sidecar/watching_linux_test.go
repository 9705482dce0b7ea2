package sidecar

import (
	"os"
	"testing"
	"time"

	"tenure/client"
)

// A trial that ends in an hour is still recent, however slowly the test runs.
func TestAStandbyIsNotDemotedAgainBetweenItsReadingAndItsLease(t *testing.T) {
	soon := client.Now().Add(time.Hour)
	for name, test := range map[string]struct {
		triedAt, doubtUntil, unknownUntil client.Instant
		demoted                           bool
	}{
		"it has just been tried":      {triedAt: soon},
		"it is at rest":               {triedAt: client.Now().Add(-checkEvery), demoted: true},
		"a promotion is in doubt":     {triedAt: soon, doubtUntil: soon, demoted: true},
		"its intent is still unknown": {triedAt: soon, unknownUntil: soon, demoted: true},
	} {
		file := t.TempDir() + "/demoted"
		k := &keeper{db: hooked(""), life: t.Context(), demotedAt: test.triedAt}
		k.db.Demote, k.db.DemoteTime = "touch '"+file+"'", patience
		k.doubtUntil.Store(int64(test.doubtUntil))
		k.watchOnce(&past{read: make(event), unknownUntil: test.unknownUntil})
		if _, err := os.Stat(file); (err == nil) != test.demoted {
			t.Errorf("%s: demoted: %v", name, err == nil)
		}
	}
}
