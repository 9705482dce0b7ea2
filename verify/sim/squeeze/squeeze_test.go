package squeeze

import (
	"reflect"
	"testing"
	"time"
)

func brief(oneIn int) Plan {
	p := Draw(1, 50)
	p.OneIn, p.Lasts = oneIn, 3*time.Second
	return p
}

func TestASeedReplays(t *testing.T) {
	if first, second := Run(brief(5), nil, ""), Run(brief(5), nil, ""); !reflect.DeepEqual(first, second) {
		t.Error("one plan gave two results")
	}
}

func TestWithoutASqueezeNoRuleIsBroken(t *testing.T) {
	if r := Run(brief(1), nil, ""); len(r.Broken) > 0 {
		t.Error(r.Broken)
	}
}

func TestASqueezedServerUsesItsShareAndNoMore(t *testing.T) {
	for _, period := range []time.Duration{0, 100 * time.Millisecond} {
		p := brief(20)
		p.Period = period
		r := Run(p, nil, "")
		calm, squeezed := r.Seconds[0], r.Seconds[r.calmSeconds()+1]
		if share := float64(p.Cores) / float64(p.OneIn); squeezed.Cores < share/2 || squeezed.Cores > share*1.05 || calm.Cores < 1 {
			t.Errorf("in slices of %v the busiest server used %.2f cores in calm, and %.2f of the %.2f that it was left", period, calm.Cores, squeezed.Cores, share)
		}
		if squeezed.Renewed+squeezed.Served > (calm.Renewed+calm.Served)/2 {
			t.Errorf("with a twentieth of the CPU a second went as well as this: %+v", squeezed)
		}
	}
}
