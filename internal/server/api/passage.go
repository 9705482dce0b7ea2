package api

import (
	"context"
	"sync"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
	"tenure/internal/process/mailbox"
	"tenure/internal/server/callers"
)

// A passage is a session that many goroutines share. The etcd gateway sends its calls through passages. To the inbox each passage is one caller,
// however many connections it speaks for.
type passage struct {
	server  *server
	account *callers.Conn
	share   int
	wake    mailbox.Bell

	mu      sync.Mutex
	session *session
	lastID  uint64
	waiting map[uint64]chan<- *pb.Answer
}

func (s *server) openPassage(ctx context.Context, share int) *passage {
	p := &passage{server: s, account: ownConn(s.callers), share: share, wake: mailbox.NewBell(), waiting: map[uint64]chan<- *pb.Answer{}}
	p.session = s.sessions.open(p.account, p.wake.Ring)
	go func() {
		for {
			select {
			case <-p.wake:
				p.handOut()
			case <-ctx.Done():
				return
			}
		}
	}()
	return p
}

// submit waits for room in the share. The call is not sent if the context ends first.
func (p *passage) submit(ctx context.Context, call *pb.Call) <-chan *pb.Answer {
	answered, class := make(chan *pb.Answer, 1), call.Kind().Class
	p.account.WhenBelow(ctx, class, p.share, func() {
		if ctx.Err() != nil {
			return
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.lastID++
		call.Id = p.lastID
		if refusal := p.server.submit(p.session, replica.Request{Call: call, Arrived: p.server.host.Now()}); refusal != nil {
			answered <- refusal.Answer()
		} else {
			p.waiting[p.lastID] = answered
		}
	})
	p.server.host.Ring()
	return answered
}

func (p *passage) handOut() {
	var d pb.Delivery
	overflow := p.session.take(&d)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, answer := range d.Answers {
		p.waiting[answer.Id] <- answer
		delete(p.waiting, answer.Id)
	}
	if overflow == nil {
		return
	}
	for _, answered := range p.waiting {
		answered <- pb.Refuse(pb.Reason_OUTCOME_UNKNOWN, "%s", overflow.Message).Answer()
	}
	clear(p.waiting)
	p.server.sessions.close(p.session)
	p.session = p.server.sessions.open(p.account, p.wake.Ring)
}
