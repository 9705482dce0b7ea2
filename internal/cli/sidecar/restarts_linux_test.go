package sidecar

import (
	"errors"
	"os"
	"testing"
	"time"

	"tenure/client"
	"tenure/internal/database"
)

type restarter struct{ database.Database }

func (restarter) DemotesByRestarting() {}

func TestOnlyTheRestartInASoundDatabasesDemotionGoesUnreported(t *testing.T) {
	lapse := errors.New("the lease was not renewed in time")
	for name, c := range map[string]struct {
		driver     database.Database
		why, ended error
		dead, own  bool
		after      time.Duration
	}{
		"a move":                {driver: restarter{}, why: errYield, own: true},
		"a lapse":               {driver: restarter{}, why: lapse, ended: lapse, own: true},
		"a failed check":        {driver: restarter{}, why: errLate, ended: lapse},
		"a death before it":     {driver: restarter{}, why: errYield, dead: true},
		"a start that is late":  {driver: restarter{}, why: errYield, after: 2 * time.Hour},
		"another kind of fence": {why: errYield},
	} {
		k := &keeper{db: replica{Hooks: Hooks{Driven: true}, driver: c.driver}}
		if !c.dead {
			k.instance.isKnown(instanceOf(os.Getpid()))
		}
		k.expectRestart(c.why, c.ended, time.Hour)
		if own := k.instance.isOwn(client.Now().Add(c.after)); own != c.own || k.instance.isOwn(client.Now()) {
			t.Errorf("%s: the first restart is its own, %v, or the second is", name, own)
		}
	}
}

// The positions are those of a Redis that was killed just after it had stored its token.
func TestOnlyAHooksDatabaseIsHeldToItsOfferAfterARestartInItsPromotion(t *testing.T) {
	for driven, want := range map[bool]error{false: database.ErrBehind, true: nil} {
		k := &keeper{db: replica{Hooks: Hooks{Driven: driven}}}
		k.shortfall.Store(&shortfall{210, client.Position{Epoch: 167, Offset: 480_000_001_470}})
		if err := k.checkWhole(client.Position{Epoch: 210, Offset: 19_999_999_999}); !errors.Is(err, want) {
			t.Errorf("driven %v: %v", driven, err)
		}
	}
}

// The keeper has no node, so it would panic if it told the cluster.
func TestADemotionsOwnRestartBecomesTheKnownInstance(t *testing.T) {
	k := &keeper{db: replica{Hooks: Hooks{Driven: true}, named: new(named)}}
	k.db.named.set([]int{os.Getpid()})
	k.instance.expectOwn(client.Now().Add(time.Hour))
	if err := k.noteInstance(t.Context()); err != nil || k.instance.known().pid != os.Getpid() {
		t.Error(err, k.instance.known())
	}
}
