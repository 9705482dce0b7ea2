package lookup

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"time"
)

const (
	// A silent address is joined by a host's next after this long, as RFC 8305 advises,
	stagger = 250 * time.Millisecond
	// or sooner if that is what it takes to try them all within this, which is inside every caller's deadline.
	tryAllWithin = 750 * time.Millisecond
)

// Dial makes a TCP connection to host:port.
func (r *Resolver) Dial(ctx context.Context, address string) (net.Conn, error) {
	return r.DialFrom(nil)(ctx, address)
}

// DialHTTP is Dial for an http.Transport, whose dials have no deadline.
func (r *Resolver) DialHTTP(ctx context.Context, _, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	return r.Dial(ctx, address)
}

// DialFrom returns a Dial whose connections come from the IP address that a server listens on, which is how firewalls
// know it. For a destination that cannot be reached from there, the kernel chooses.
func (r *Resolver) DialFrom(listening net.Addr) func(context.Context, string) (net.Conn, error) {
	connect := func(ctx context.Context, address string) (net.Conn, error) {
		dialer := net.Dialer{LocalAddr: source(listening, address)}
		return dialer.DialContext(ctx, "tcp", address)
	}
	return func(ctx context.Context, address string) (net.Conn, error) { return r.dial(ctx, address, connect) }
}

func source(listening net.Addr, address string) net.Addr {
	own, ok := listening.(*net.TCPAddr)
	destination, err := netip.ParseAddrPort(address)
	if !ok || err != nil {
		return nil
	}
	from, to := own.AddrPort().Addr().Unmap(), destination.Addr().Unmap()
	if !from.IsValid() || from.IsUnspecified() || from.Is4() != to.Is4() || from.IsLoopback() && !to.IsLoopback() {
		return nil
	}
	return &net.TCPAddr{IP: own.IP, Zone: own.Zone}
}

// dial tries the addresses of a host side by side. If it began with an earlier answer, it adds those of the new one when that comes.
func (r *Resolver) dial(ctx context.Context, address string, connect func(context.Context, string) (net.Conn, error)) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(address) // connect complains of a bad one.
	if !isName(host) {
		return connect(ctx, address)
	}
	q := r.hosts.about(host)
	answered := q.begin()
	ips, err := q.await(ctx, answered, r.patience)
	if len(ips) == 0 {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	attempts := make(chan attempt)
	var failure error
	next := time.NewTimer(0)
	for begun, failed := 0, 0; failed < len(ips); {
		var due <-chan time.Time
		if begun < len(ips) {
			due = next.C
		}
		select {
		case <-due:
			to := net.JoinHostPort(ips[begun], port)
			go func() { attemptOf(connect(ctx, to)).report(ctx, attempts) }()
			begun++
			next.Reset(min(stagger, tryAllWithin/time.Duration(len(ips))))
		case <-answered:
			answered = nil
			fresh, _ := q.last()
			if moved := slices.DeleteFunc(fresh, func(ip string) bool { return slices.Contains(ips, ip) }); len(moved) > 0 {
				ips = slices.Insert(ips, begun, moved...)
				next.Reset(0)
			}
		case a := <-attempts:
			if a.err == nil {
				return a.conn, nil
			}
			failed++
			failure = cmp.Or(failure, a.err)
			next.Reset(0)
		case <-ctx.Done():
			return nil, cmp.Or[error](failure, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()})
		}
	}
	return nil, failure
}

type attempt struct {
	conn net.Conn
	err  error
}

func attemptOf(conn net.Conn, err error) attempt { return attempt{conn, err} }

// report closes a connection that comes too late to be wanted.
func (a attempt) report(ctx context.Context, to chan<- attempt) {
	select {
	case to <- a:
	case <-ctx.Done():
		if a.err == nil {
			a.conn.Close()
		}
	}
}
