package client

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/verify/bubble"
)

func TestAServersDriftDoesNotAgeItsNews(t *testing.T) {
	for _, percent := range []time.Duration{99, 101} {
		bubble.Test(t, func(t *testing.T) {
			began := time.Now()
			after := func() time.Duration { return time.Since(began) / 100 * percent }
			p := &postmarks{origin: sleeplessNow(), compared: sleeplessNow(), askClock: func() time.Duration { return time.Hour + after() }}
			p.date(&pb.WatchResponse{Server: &pb.Description{ClockUs: time.Hour.Microseconds()}})
			for time.Since(began) < time.Hour {
				time.Sleep(250 * time.Millisecond)
				if age := sleeplessNow().Sub(p.date(&pb.WatchResponse{SentAfterUs: uint64(after().Microseconds())})); age < 0 || age > 2*seemsLate {
					t.Fatalf("at %d%% of our rate, news is %v old after %v", percent, age, time.Since(began))
				}
			}
		})
	}
}
