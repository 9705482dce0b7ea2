//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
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

// standIn also raises the mark once a second when no commit needs it, which tells two old images. It returns only with an error.
// Each call starts afresh, with Tenure's latest servers. Nothing stays connected meanwhile, since a shutdown would wait for that.
func (n *node) standIn(ctx context.Context, tenure coordinator, token uint64) error {
	conn, err := tenure.dial()
	if err != nil {
		return err
	}
	defer conn.Close()
	n.nodes, n.meta = pb.NewNodeServiceClient(conn), pb.NewMetaServiceClient(conn)
	mark, err := n.newMarker(ctx, token)
	if err != nil {
		return err
	}
	local := session{address: n.Address}
	defer local.close()
	reign, err := primary{name: n.Name, address: n.Address, token: token}.reigning(ctx, &local)
	if err != nil {
		return err
	}
	s, err := openStream(ctx, &local, reign.standbys)
	if err != nil {
		return fmt.Errorf("stand in for a standby: %w", err)
	}
	defer s.close()

	return s.serve(ctx, mark, func() (progress, error) { return askProgress(ctx, &local, reign.standbys) })
}

func (s *stream) serve(ctx context.Context, mark *marker, ask func() (progress, error)) error {
	var second lag
	var last progress
	var marked, moved time.Time
	for {
		p, err := ask()
		if err != nil {
			return err
		}
		if p != last {
			last, moved = p, time.Now()
		}
		confirmed, _ := acknowledged(s.memory)
		lagging := second.observe(time.Now(), p)
		needed := lagging && p.first > max(confirmed, s.told)
		if needed || p.first > mark.end && time.Since(marked) >= probeEvery {
			needed = needed || p.replayed < mark.end // A commit under remote_apply may be waiting for the second standby.
			if err := mark.raise(ctx, p.first); err != nil {
				return err
			}
			marked = time.Now()
		}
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
	written       lsn // The primary has flushed this.
	first, second lsn // So have the standby that is further ahead, and the other.
	replayed      lsn // By both.
}

// askProgress does without pg_stat_replication, which reads pg_authid. A commit that waits for the stand-in may have that locked.
func askProgress(ctx context.Context, local *session, standbys alias) (p progress, err error) {
	const query = `select pg_current_wal_flush_lsn() - '0/0', coalesce(flushed[1], 0), coalesce(flushed[2], 0), coalesce(replayed[2], 0) from (
		select array_agg(flush_lsn - '0/0' order by flush_lsn desc) as flushed, array_agg(replay_lsn - '0/0' order by replay_lsn desc) as replayed
		from pg_stat_get_wal_senders() as sender join pg_stat_get_activity(null) using (pid)
		where application_name = $1 and sender.state = 'streaming' and flush_lsn is not null) as standbys`
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	// It stays prepared, and on the one connection, which is to the server that leads under the token.
	err = local.conn.QueryRow(ctx, query, string(standbys)).Scan(&p.written, &p.first, &p.second, &p.replayed)
	return p, err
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
	told    lsn
}

func openStream(ctx context.Context, local *session, standbys alias) (_ *stream, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var from string
	if err := local.ask(ctx, "select pg_current_wal_flush_lsn()::text", &from); err != nil {
		return nil, err
	}
	config, err := pgconn.ParseConfig(conninfo(local.address) + "&replication=true&wal_sender_timeout=0")
	if err != nil {
		return nil, err
	}
	config.RuntimeParams["application_name"] = standbys.standIn()
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	raw, err := conn.Hijack()
	if err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	open, closed := context.WithCancelCause(context.Background())
	named, _ := namedMemory()
	s := &stream{conn: raw.Conn, open: open, arrived: make(chan struct{}, 1), memory: named.attachWith(0)}
	go func() { closed(s.discard(raw.Frontend)) }()
	if err = s.send(&pgproto3.Query{String: "START_REPLICATION PHYSICAL " + from}); err == nil {
		// Until then an acknowledgement would release no commit.
		streaming := fmt.Sprint("select from pg_stat_replication where state = 'streaming' and pid = ", raw.PID)
		err = until(ctx, func() (bool, error) { return local.ask(ctx, streaming) == nil, context.Cause(open) })
	}
	if err == nil && s.memory == nil {
		err = errNotRunning
	}
	if err != nil {
		s.close()
		return nil, err
	}
	listAsStopping(s.memory, raw.PID)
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
