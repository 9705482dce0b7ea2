package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"tenure/internal/database"
)

// A primary is the holder's server, once it has stored its token.
type primary struct {
	login    login
	conn     *pgx.Conn
	token    uint64
	system   string
	timeline uint32
	history  history
	limits   []int32
}

// meet waits for the token, so that no replica is rebuilt to match a server which is not the holder's. The caller closes the connection.
func (d *driver) meet(ctx context.Context, holder database.Holder) (p *primary, err error) {
	host, port := holder.HostPort(d.login.keywords["port"])
	p = &primary{login: d.login.with(settings{"host": host, "port": port}), token: holder.Token}
	if p.conn, err = p.login.replicate(ctx); err != nil {
		return nil, err
	}
	if p.limits, err = limitsOf(ctx, p.conn); err == nil {
		err = p.awaitPromotion(ctx, d.shard)
	}
	if err != nil {
		p.conn.Close(ctx)
		return nil, fmt.Errorf("wait for the promotion of %s: %w", holder.Node, err)
	}
	return p, nil
}

func (p *primary) awaitPromotion(ctx context.Context, shard string) (err error) {
	if err := await(ctx, p.conn, "select not pg_is_in_recovery()"); err != nil {
		return err
	}
	if p.system, p.timeline, err = identify(ctx, p.conn); err != nil {
		return err
	}
	if err := p.conn.QueryRow(ctx, "select pg_read_file($1)", fmt.Sprintf("pg_wal/%08X.history", p.timeline)).Scan(&p.history); err != nil {
		return err
	}
	signer, signed := p.history.lastSignature()
	if !signed || signer.shard == "" {
		signer, signed, err = consultTable(ctx, p.conn, p.history, 0)
	}
	if err == nil && (!signed || signer.token != p.token || signer.shard != shard) {
		return fmt.Errorf("the server at its address was last promoted for %q, under token %d", signer.shard, signer.token)
	}
	return err
}

func needsRebuild(format string, args ...any) error {
	return fmt.Errorf("%w: %s", database.ErrNeedsRebuild, fmt.Sprintf(format, args...))
}

// checkDescent fails unless the primary's history continues the replica's. PostgreSQL's own check would let some forks through: see
// history.go. And a replica with WAL that the primary lacks would confirm writes that it could never replay.
func (p *primary) checkDescent(x extent) error {
	left, found := p.history.endOf(x.timeline)
	switch {
	case !p.history.continues(x.history) || !found && x.timeline != p.timeline:
		return needsRebuild("its timeline %d is not in the holder's history", x.timeline)
	case found && x.last.end > left:
		return needsRebuild("it has %d bytes of WAL that the holder lacks", x.last.end-left)
	}
	return nil
}

var errOtherWAL = needsRebuild("its last WAL is not the holder's")

// checkSameWAL compares the replica's last segment with the primary's, from an offset on.
func (p *primary) checkSameWAL(ctx context.Context, s *server, x extent, from uint64) error {
	var written uint64
	if err := p.conn.QueryRow(ctx, "select pg_current_wal_insert_lsn() - '0/0'").Scan(&written); err != nil {
		return err
	} else if x.last.end > written {
		return errOtherWAL
	}
	r, err := s.readWAL(x.timeline, x.history)
	if err != nil {
		return err
	}
	defer r.close()
	if _, err := r.record(x.last.start); err != nil {
		return err
	}
	from = max(from, r.segmentAt)
	ours := make([]byte, r.at-from)
	if _, err := r.segment.ReadAt(ours, int64(from-r.segmentAt)); err != nil {
		return err
	}
	theirs, err := p.fetch(ctx, from, len(ours))
	if err == nil && !bytes.HasPrefix(theirs, ours) {
		return errOtherWAL
	}
	return err
}

// fetch asks for some WAL as a standby does. A list of files would not show what an archive has had renamed.
func (p *primary) fetch(ctx context.Context, offset uint64, size int) (wal []byte, err error) {
	conn, err := p.login.replicate(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.PgConn().Conn().Close()
	timeline := (&walReader{timeline: p.timeline, endings: p.history.endings()}).timelineOf(record{start: offset + uint64(max(size-1, 0))})
	wire := conn.PgConn().Frontend()
	wire.SendQuery(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION %X/%X TIMELINE %d", offset>>32, uint32(offset), timeline)})
	for err = wire.Flush(); err == nil; {
		var message pgproto3.BackendMessage
		message, err = conn.PgConn().ReceiveMessage(ctx)
		switch message := message.(type) {
		case *pgproto3.CopyData:
			if more, found := bytes.CutPrefix(message.Data, []byte("w")); found {
				wal = append(wal, more[min(len(more), len("start...end.....time....")):]...)
			}
			if len(wal) >= size {
				return wal, nil
			}
		case *pgproto3.ErrorResponse:
			const undefinedFile = "58P01"
			if message.Code == undefinedFile {
				return nil, needsRebuild("%s on the holder; raise wal_keep_size to keep more", message.Message)
			}
			return nil, errors.New(message.Message)
		}
	}
	return nil, err
}
