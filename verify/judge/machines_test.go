package judge

import (
	"reflect"
	"testing"
	"time"

	"tenure/verify/history"
)

func TestTheMachineIsMeasuredOverTheTimedPeriod(t *testing.T) {
	s := calm()
	for _, when := range []float64{-1, 10, 11} {
		s.Add(history.Treatment{At: in(when), For: time.Second, Server: "s1", Stolen: 15 * time.Second, Packets: &history.Packets{In: 5, Out: int64(when), Dropped: 1}})
	}
	s.Add(history.Usage{At: in(0), Process: "lab", Tool: true}, history.Usage{At: in(60), Process: "lab", Tool: true, CPU: 2 * time.Minute},
		history.Allowance{At: in(-5), Cores: 2}, history.Allowance{At: in(7), Cores: 6})
	r := Run(&s.Record)
	want := Machine{Packets: &history.Packets{In: 10, Out: 21, Dropped: 2}, PeakPacketsPerS: 11, StolenCores: 0.5}
	if got := r.Servers[0].Machine; !reflect.DeepEqual(got, want) || r.Tool.FullSeconds != 7 {
		t.Errorf("got %+v with %+v, and the tool was full for %d s", got, got.Packets, r.Tool.FullSeconds)
	}
}
