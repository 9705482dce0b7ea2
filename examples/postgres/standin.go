//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	pb "tenure/api/tenure/v1"
)

// A row that is on all three nodes is on a sound one of any two, though the other is an old image. A row that is on only two
// must be under the mark before it is confirmed, and PostgreSQL waits for nothing but standbys. So a commit waits for two, and the
// primary has a stand-in: a client of its WAL that keeps none, and acknowledges what a standby has flushed once that is marked.
//
// The stand-in never acknowledges what no standby has, so whichever two confirm a commit, it is on two disks. While both standbys
// keep up, no commit waits for Tenure. No read ever does.

const (
	// lagTime is how far the second standby may be behind the first before commits stop waiting for it.
	lagTime = 20 * time.Millisecond
	// restTime is how long the stand-in has not been needed when it takes back its acknowledgement, and is listed as async again.
	restTime = 100 * time.Millisecond
)

// keepStandingIn fails if the mark shows that the primary has lost WAL. Otherwise it returns only when ctx ends.
func (n *node) keepStandingIn(ctx context.Context, tenure coordinator, token uint64, postmaster int) (forked error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	every(ctx, tendEvery, func() error {
		s, err := n.openStream(ctx, postmaster)
		if err != nil {
			return fmt.Errorf("stand in for a standby: %w", err)
		}
		defer s.close()
		// The stream outlasts Tenure's failures, since a commit that waits may keep anybody from logging in.
		every(s.open, tendEvery, func() error {
			err := n.markFor(s, tenure, token)
			if errors.Is(err, errForked) {
				forked = err
				stop()
			}
			return err
		})
		return context.Cause(s.open)
	})
	return forked
}

// markFor returns only with an error. Each call starts afresh, with Tenure's latest servers.
func (n *node) markFor(s *stream, tenure coordinator, token uint64) error {
	conn, err := tenure.dial()
	if err != nil {
		return err
	}
	defer conn.Close()
	way, err := wayToLeader(s.open, conn)
	if err != nil {
		return err
	}
	n.nodes, n.meta = pb.NewNodeServiceClient(way), pb.NewMetaServiceClient(way)
	mark, err := n.newMarker(s.open, token)
	if err != nil {
		return err
	}
	return s.serve(mark)
}

// serve also raises the mark once a second when no commit needs it, and reads it if there is nothing to raise it to. That tells old images.
func (s *stream) serve(mark *marker) error {
	var second lag
	var last progress
	var marked, moved time.Time
	verified := time.Now()
	for {
		p := s.progress()
		if p != last {
			last, moved = p, time.Now()
		}
		confirmed, _ := acknowledged(s.memory)
		lagging := second.observe(time.Now(), p)
		needed := lagging && p.first > max(confirmed, s.told)
		if needed || p.first > mark.end && time.Since(marked) >= probeEvery {
			needed = needed || p.replayed < mark.end // A commit under remote_apply may be waiting for the second standby.
			if err := mark.raise(s.open, p.first); err != nil {
				return err
			}
			marked, verified = time.Now(), time.Now()
		} else if time.Since(verified) >= 2*probeEvery {
			if err := mark.verify(s.open); err != nil {
				return err
			}
			verified = time.Now()
		}
		var err error
		if needed {
			err = s.tell(p.first)
		} else if s.told != 0 && confirmed >= s.told && time.Since(marked) >= restTime {
			err = s.tell(0)
		}
		if err != nil {
			return err
		}
		if p.written <= max(confirmed, s.told) {
			s.awaitWAL(restTime)
		} else if lagging && !needed {
			time.Sleep(min(time.Since(moved)/4, lagTime)) // Nothing tells us when a standby has flushed.
		}
		if !lagging {
			time.Sleep(lagTime)
		}
		if err := context.Cause(s.open); err != nil {
			return err
		}
	}
}

// A progress is how far the WAL has got. It is zero for a standby that is missing.
type progress struct {
	written       lsn // The primary has flushed this, and sent it to the stand-in.
	first, second lsn // So have the standby that is further ahead, and the other.
	replayed      lsn // By both.
}

func (s *stream) progress() (p progress) {
	var flushed, replayed []lsn
	for _, other := range senders(s.memory) {
		if other.pid == s.sender {
			p.written = other.sent
		} else if other.counted && other.state == isStreaming && other.flushed != 0 { // No stand-in has acknowledged in that state.
			flushed, replayed = append(flushed, other.flushed), append(replayed, other.replayed)
		}
	}
	p.first, p.second, p.replayed = furthest(flushed, 0), furthest(flushed, 1), furthest(replayed, 1)
	return p
}

// furthest leaves out so many, and is zero if there is no other.
func furthest(ends []lsn, but int) lsn {
	if len(ends) <= but {
		return 0
	}
	slices.Sort(ends)
	return ends[len(ends)-1-but]
}

// A lag says whether the second standby is missing, or lacks what the first had lagTime ago. A wrong verdict costs only time.
type lag struct {
	lagging bool
	first   lsn
	at      time.Time
}

func (l *lag) observe(now time.Time, p progress) bool {
	if now.Sub(l.at) >= lagTime {
		*l = lag{lagging: p.second < l.first, first: p.first, at: now}
	}
	return l.lagging || p.second == 0
}

// A stream is the stand-in's connection for replication.
type stream struct {
	conn    net.Conn
	open    context.Context // It ends with the connection.
	arrived chan struct{}   // There is more WAL.
	memory  []byte          // The server's.
	sender  uint32
	told    lsn
}

// openStream is for the postmaster that leads under the token. It makes no SQL session, which a shutdown would end too soon.
func (n *node) openStream(ctx context.Context, postmaster int) (*stream, error) {
	opening, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := replicate(opening, endpoint{address: n.Address}, aliasIn(n.commandLine()).standIn())
	if err != nil {
		return nil, err
	}
	raw, err := conn.Hijack()
	if err != nil {
		return nil, errors.Join(err, conn.Close(opening))
	}
	open, closed := context.WithCancelCause(ctx)
	named, _ := namedMemory()
	s := &stream{conn: raw.Conn, open: open, arrived: make(chan struct{}, 1), memory: memory{named.ID, postmaster}.attachWith(0), sender: raw.PID}
	go func() { closed(s.discard(raw.Frontend)) }()
	if s.memory == nil {
		err = errNotRunning
	} else if err = s.send(startReplication(conn.flushed, conn.timeline)); err == nil {
		// Until it streams, an acknowledgement would release no commit.
		err = until(opening, func() (bool, error) { return listAsStopping(s.memory, s.sender), context.Cause(open) })
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *stream) close() {
	s.conn.Close()
	detach(s.memory)
}

// discard reads the WAL, and keeps none.
func (s *stream) discard(server *pgproto3.Frontend) error {
	for {
		message, err := server.Receive()
		switch message := message.(type) {
		case nil:
			return fmt.Errorf("the stand-in's stream: %w", err)
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(message)
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			return errors.New("the stand-in's stream has ended")
		case *pgproto3.CopyData:
			// A keepalive asks for a reply only at the end of a shutdown, which would wait until we had acknowledged all of the WAL.
			if data := message.Data; len(data) > 0 && data[0] == 'k' && data[len(data)-1] != 0 {
				return errors.New("the server is shutting down")
			}
		}
		select {
		case s.arrived <- struct{}{}:
		default:
		}
	}
}

func (s *stream) awaitWAL(limit time.Duration) {
	select {
	case <-s.arrived:
	case <-s.open.Done():
	case <-time.After(limit):
	}
}

// tell sends a standby status update, with the WAL as written, flushed and replayed up to there. One of zero counts for nothing.
func (s *stream) tell(end lsn) error {
	update := []byte{'r'}
	for _, field := range []lsn{end, end, end, 0} { // The last is a time.
		update = binary.BigEndian.AppendUint64(update, uint64(field))
	}
	s.told = end
	return s.send(&pgproto3.CopyData{Data: append(update, 0)}) // It asks for no reply.
}

func (s *stream) send(message pgproto3.FrontendMessage) error {
	encoded, err := message.Encode(nil)
	if err == nil {
		_, err = s.conn.Write(encoded)
	}
	return err
}
