package powercut

import (
	"context"
	"math/rand/v2"
	"time"

	pb "tenure/api/tenure/v1"
)

// A server answers within 2 s, unless it is dead.
const callTimeout = 2500 * time.Millisecond

// A caller makes one call at a time, on a session with any server. A follower relays it.
type caller struct {
	run     *run
	session pb.SessionService_OpenClient // Nil between two.
	end     context.CancelFunc
	lastID  uint64
}

func (r *run) newCaller() *caller { return &caller{run: r} }

// call returns nil if the call may have been sent and was not answered. After any trouble it moves on to another server.
func (c *caller) call(call *pb.Call) *pb.Answer {
	answer := c.ask(call)
	if answer == nil || answer.GetRefusal().GetReason().Transient() {
		c.hangUp()
		sleep(c.run.ctx, 20*time.Millisecond)
	}
	return answer
}

func (c *caller) ask(call *pb.Call) *pb.Answer {
	if c.session == nil && !c.open() {
		return pb.Refuse(pb.Reason_NOT_LEADER, "the server cannot be reached").Answer()
	}
	defer time.AfterFunc(callTimeout, c.end).Stop()
	c.lastID++
	call.Id = c.lastID
	err := c.session.Send(&pb.Calls{Calls: []*pb.Call{call}})
	for err == nil {
		var d *pb.Delivery
		d, err = c.session.Recv()
		switch answers := d.GetAnswers(); {
		case len(answers) == 0:
		case len(answers) > 1 || answers[0].Id != call.Id:
			c.run.violate(linearizable, "call %d of a session is answered with %v", call.Id, answers)
			return nil
		default:
			return answers[0]
		}
	}
	return nil
}

func (c *caller) open() bool {
	machines := c.run.machines()
	conn, err := c.run.operator.Conn.Server(machines[rand.IntN(len(machines))].address())
	if err != nil {
		return false
	}
	ctx, end := context.WithCancel(c.run.ctx)
	c.end = end
	defer time.AfterFunc(callTimeout, end).Stop()
	session, err := pb.NewSessionServiceClient(conn).Open(ctx)
	if err != nil {
		return false
	}
	c.session = session
	return true
}

func (c *caller) hangUp() {
	if c.end != nil {
		c.end()
	}
	c.session = nil
}
