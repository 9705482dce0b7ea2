//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sys/unix"
)

// A standby reconnects by itself, and writes what it is sent over the WAL that it has, from the start of the segment. From a primary that has
// forked, that would destroy committed rows. So the server's parent lets a new receiver send nothing until the upstream has been
// seen to have this node's WAL. Each connection has a process of its own.

// isNewReceiver is true of the title of a receiver that has yet to stream.
func isNewReceiver(title []byte) bool {
	return bytes.HasSuffix(bytes.TrimRight(title, " \x00"), []byte(": walreceiver"))
}

// receivers are the process ids of the last that has asked to send, and of the last that may.
type receivers struct{ asked, admitted atomic.Uint32 }

func (r *receivers) answer(c call, listener *os.File) {
	switch {
	case r.admitted.Load() == c.pid:
		c.allow(listener)
	case r.asked.Swap(c.pid) == c.pid: // It has had a signal, and a seal may be waiting for it to end. The server starts another if need be.
		c.dismiss(listener)
	default:
		go func() {
			if err := vetUpstream(); err != nil {
				slog.Warn("not streaming", "because", err)
				c.dismiss(listener)
				return
			}
			r.admitted.Store(c.pid)
			c.allow(listener)
		}()
	}
}

// dismiss ends a receiver. To fail its call is not enough, since libpq then waits for the server to say why.
func (c call) dismiss(listener *os.File) {
	if !c.isWithdrawn(listener) {
		_ = unix.Kill(int(c.pid), unix.SIGTERM) // It may have just ended.
		c.respond(listener, unix.ECONNRESET, 0)
	}
}

// vetUpstream fails unless the server that the role names has this standby's last WAL. It needs no SQL, which may wait for a
// commit that waits for this standby.
func vetUpstream() error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	role := savedRole()
	at, streams := role.source()
	if !streams {
		return errors.New("this node is sealed")
	}
	end, err := replayEnd()
	if err != nil || end == 0 { // A copy may need its upstream's WAL even to begin.
		return err
	}
	h, err := loadHistory()
	if err != nil {
		return err
	}
	h = h.reached(end)
	source, err := replicate(ctx, at, ownName)
	if err != nil {
		return err
	}
	defer source.Close(ctx)
	switch same, err := source.has(ctx, h, end); {
	case same || err != nil:
		return err
	case source.timeline > h.timeline(): // A later reign has every commit, so it is our branch that came to nothing.
		return errors.Join(errDeadBranch, replace(forkedFile, nil))
	}
	return errors.Join(fmt.Errorf("%s lacks this node's WAL before %X/%X", at.address, end>>32, uint32(end)), accuse(ctx, at, aliasIn(string(role))))
}

var errDeadBranch = errors.New("its WAL is not what the primary has at the same place, as when a primary has been resumed from an old image of its memory")

// accuse ends the reign that has the alias, if that goes on there: see endIfAccused. To any other server it is only a login.
func accuse(ctx context.Context, at endpoint, reign alias) error {
	conn, err := replicate(ctx, at, reign.accuser())
	if err != nil {
		return err
	}
	return conn.Close(ctx)
}

// A replication is a connection for a server's WAL, with how far that went when it was made.
type replication struct {
	*pgconn.PgConn
	timeline int
	flushed  lsn
}

func replicate(ctx context.Context, at endpoint, name string) (r replication, _ error) {
	config, err := pgconn.ParseConfig(conninfo(at.address) + "&replication=true&wal_sender_timeout=0")
	if err != nil {
		return r, err
	}
	config.RuntimeParams["application_name"] = name
	if r.PgConn, err = at.connect(ctx, config); err != nil {
		return r, err
	}
	var high, low lsn
	results, err := r.Exec(ctx, "IDENTIFY_SYSTEM").ReadAll()
	if err == nil {
		_, err = fmt.Sscanf(string(bytes.Join(results[0].Rows[0][1:3], []byte(" "))), "%d %X/%X", &r.timeline, &high, &low)
	}
	if err != nil {
		return r, errors.Join(err, r.Close(ctx))
	}
	r.flushed = high<<32 | low
	return r, nil
}

func startReplication(from lsn, timeline int) *pgproto3.Query {
	return &pgproto3.Query{String: fmt.Sprintf("START_REPLICATION PHYSICAL %X/%X TIMELINE %d", from>>32, uint32(from), timeline)}
}

// has reports whether the server has the tail of this node's WAL, which has reached all of h and ends there. It is the connection's last use.
func (r replication) has(ctx context.Context, h history, end lsn) (bool, error) {
	if r.timeline == h.timeline() && r.flushed < end {
		return false, nil
	}
	from, ours, err := tail(h, end)
	if err == errEndOfWAL { // After a rewind, only the next timeline's file may have that segment.
		return true, nil
	}
	if err != nil {
		return false, err
	}
	r.Frontend().Send(startReplication(from, h.timeline()))
	if err := r.Frontend().Flush(); err != nil {
		return false, err
	}
	var theirs []byte
	for len(theirs) < len(ours) {
		message, err := r.ReceiveMessage(ctx)
		switch message := message.(type) {
		case nil:
			return false, err
		case *pgproto3.ErrorResponse:
			if message.Code == undefinedFile { // There is nothing to compare, nor to write over ours. keepFollowing sees to the rest.
				return true, nil
			}
			return false, pgconn.ErrorResponseToPgError(message)
		case *pgproto3.CopyDone:
			return false, errors.New("a later reign began before the end of this node's WAL")
		case *pgproto3.CopyData:
			if header := 1 + 3*8; len(message.Data) > header && message.Data[0] == 'w' {
				theirs = append(theirs, message.Data[header:]...)
			}
		}
	}
	return bytes.HasPrefix(theirs, ours), nil
}
