package transport

import (
	"crypto/tls"
	"fmt"
	"net"

	"tenure/internal/network/certs"
)

// secure completes a handshake, at either end, with a server that is not banned.
func (l *Links) secure(conn *tls.Conn) (net.Conn, error) {
	if err := conn.Handshake(); err != nil {
		return nil, err
	}
	other, err := certs.CallerOf(new(conn.ConnectionState()))
	if err != nil {
		return nil, err
	}
	if other.Role != certs.Server {
		return nil, fmt.Errorf("%v is not a server", other)
	}
	return untilBanned{conn, l.opts.Certs, other}, l.opts.Certs.RefuseBanned(other)
}

// untilBanned is a connection that carries nothing more, either way, once the certificate at its other end is banned.
type untilBanned struct {
	net.Conn
	store *certs.Store
	other certs.Caller
}

func (c untilBanned) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if banned := c.store.RefuseBanned(c.other); banned != nil { // This is checked after the read, since the ban may have come while the read waited.
		return 0, banned
	}
	return n, err
}

func (c untilBanned) Write(b []byte) (int, error) {
	if banned := c.store.RefuseBanned(c.other); banned != nil {
		return 0, banned
	}
	return c.Conn.Write(b)
}
