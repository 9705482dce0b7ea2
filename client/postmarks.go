package client

import (
	"context"
	"sync"
	"time"

	pb "tenure/api/tenure/v1"
)

const (
	// Two clocks that are each within 1% of true time part by no more than one in this many.
	driftPart = 50
	// News that seems this much later than a round trip has the clocks compared, once a second at most.
	seemsLate = 100 * time.Millisecond
	// They are also compared this often, since a server's clock that runs fast would hide a backlog that grew at the same rate.
	compareEvery = 5 * time.Minute
)

// postmarks work out when a stream's messages were sent. That may be long before they arrive, since buffers on the way can hold minutes of
// messages. From one-way messages alone, a delay looks the same as a slow clock at the server. So when in doubt we ask the server to read
// its clock. However late the answer comes, the clock was read after the question was sent.
type postmarks struct {
	askClock func() time.Duration // Zero if there is no answer.

	mu     sync.Mutex
	origin time.Time     // The earliest, by our clock, that the watch can have begun.
	began  time.Duration // When it began by the server's.

	comparing bool
	asked     time.Time
	compared  time.Time
	roundTrip time.Duration
}

// newPostmarks must be called before the stream is opened.
func (c *Conn) newPostmarks(ctx context.Context, address string) *postmarks {
	return &postmarks{origin: sleeplessNow(), compared: sleeplessNow(), askClock: func() time.Duration {
		server, err := c.Server(address)
		if err != nil {
			return 0
		}
		d, _ := pb.NewClusterServiceClient(server).Describe(ctx, &pb.DescribeRequest{}) // Without an answer, news goes on seeming late.
		return time.Duration(d.GetClockUs()) * time.Microsecond
	}}
}

// date takes a message that has just arrived, and returns when it was sent, by our clock.
func (p *postmarks) date(m *pb.WatchResponse) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, after := sleeplessNow(), time.Duration(m.SentAfterUs)*time.Microsecond
	if clock := time.Duration(m.Server.GetClockUs()) * time.Microsecond; clock != 0 {
		p.began = clock - after
	}
	if latest := now.Add(-after); latest.Before(p.origin) {
		p.origin = latest
	}
	sent := p.origin.Add(after)
	inDoubt := now.Sub(sent) > seemsLate+min(p.roundTrip, currentFor/4) || now.Sub(p.compared) > compareEvery
	if inDoubt && !p.comparing && now.Sub(p.asked) >= time.Second {
		p.comparing, p.asked = true, now
		go p.compare()
	}
	return sent
}

func (p *postmarks) compare() {
	clock := p.askClock()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.comparing = false
	if clock == 0 {
		return
	}
	drift := p.asked.Sub(p.compared) / driftPart // No more of a change is believed, since the question itself may have waited.
	p.origin = p.origin.Add(max(-drift, p.asked.Add(p.began-clock).Sub(p.origin)))
	p.compared, p.roundTrip = p.asked, sleeplessNow().Sub(p.asked)
}
