package driver

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// knockAfter is how long a probe goes unanswered before the lab asks whether its server still exists.
	knockAfter    = 100 * time.Millisecond
	knockPatience = time.Second
)

// A line is the TCP connection under a contact.
//
// A process that loses power closes nothing. Its connection looks sound until TCP next retransmits, by
// when another process may have started there, and would be blamed for probes that never reached it. So
// the lab knocks at a server that is slow, and hangs up if the machine says that nothing listens. A server
// that is only slow, paused or hung still listens: it keeps its connection, and its probes count against it.
type line struct {
	latest atomic.Pointer[net.Conn]
}

func (l *line) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err == nil {
		l.latest.Store(&conn)
	}
	return conn, err
}

// knock may be called once there has been a connection.
func (l *line) knock() {
	conn := *l.latest.Load() // One that is made after the knock is to a process that does listen.
	door, err := net.DialTimeout("tcp", conn.RemoteAddr().String(), knockPatience)
	switch {
	case err == nil:
		door.Close()
	case errors.Is(err, syscall.ECONNREFUSED):
		conn.Close()
	}
}
