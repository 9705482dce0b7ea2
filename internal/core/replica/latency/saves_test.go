package latency

import (
	"testing"
	"time"

	"tenure/internal/core/replica/effects"
)

func TestADiskThatIsSteadilySlowHasNotHung(t *testing.T) {
	env := &effects.Env{ID: 1}
	g := New(env, nil, nil, nil, 0)
	for i, save := range []struct {
		seconds time.Duration
		hung    bool
	}{{4, false}, {0, false}, {8, true}, {8, false}, {12, false}, {60, true}, {0, false}, {6, true}} {
		g.Saving(Identity)
		env.Now = env.Now.Add(save.seconds * time.Second)
		if g.Hung(1) != save.hung {
			t.Errorf("save %d has waited %d s, and is taken to have hung: %t", i, save.seconds, !save.hung)
		}
		g.Saved(Identity)
		if env.Now = env.Now.Add(time.Minute); g.Hung(1) {
			t.Errorf("it has hung after save %d, with nothing to do", i)
		}
	}
}
