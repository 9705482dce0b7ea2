package mysql

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"tenure/client"
	"tenure/internal/database"
	"tenure/internal/database/local"
)

// A reign is what a promotion has set, and each check holds the server to.
type reign struct {
	token          uint64
	writer, origin string
	// quorum is the one that is in force, and the driver's lock `leading` guards it.
	quorum client.Quorum
	// reached is what the last check saw in the log, logSize is how long its file then was, and rowless is whether the token's row was missing.
	reached atomic.Pointer[gtids]
	logSize atomic.Int64
	rowless atomic.Bool
}

// reigns reports whether the server is still in the driver's last reign, whatever has been done to its log.
func (d *driver) reigns(h history) bool {
	r := d.reign.Load()
	return r != nil && r.writer == h.id
}

func (d *driver) Promote(ctx context.Context, p database.Promotion) error {
	lead := database.Act{Purpose: database.ToLead, Token: p.Token, Quorum: p.Quorum}
	return d.visit(ctx, func(v *visit) error {
		h, err := d.admit(v, lead)
		if err != nil {
			return err
		}
		d.alone(v, d.channel, func() {
			if err = (&catchUp{driver: d, v: v, urgent: true}).run(); err != nil {
				return
			}
			if h, err = d.admit(v, lead); err == nil {
				err = p.Admit(h.position())
			}
			if err == nil {
				d.stopApplying(v)
				v.steer("RESET SLAVE ALL")
			}
		})
		if err != nil {
			return err
		}
		d.alone(v, d.leading, func() { err = d.takeOffice(v, h, p) })
		return err
	})
}

func (d *driver) takeOffice(v *visit, h history, p database.Promotion) error {
	r := &reign{token: p.Token, origin: v.originOf(h), quorum: p.Quorum}
	domain, held := h.domain, h.held()
	if domain == asideDomain {
		domain = held.busiest().domain
	}
	// The standbys of a lease that resumes are still connected. They must connect again only if the primary had given up on them.
	resumes := h.mark().number == p.Token && h.token == p.Token && h.gap == nil
	afresh := !resumes || p.Quorum.Copies > 1 && v.status("Rpl_semi_sync_master_status") != "ON"
	if afresh {
		v.do("SET GLOBAL rpl_semi_sync_master_enabled = 0") // The token waits for no standby. One that helps to confirm a later write has it by then.
	}
	if d.vouch(v, held.list(), domain); h.mark().number == p.Token {
		v.do("SET GLOBAL server_id = " + h.mark().writer)
	}
	// A statement may need a temporary table, which a standby loses when it restarts, and one that is ended halfway cannot be repeated.
	v.do("SET GLOBAL binlog_format = 'ROW'")
	// A session keeps the id, the domain and the format that it began with. One that is still logging in has them already, and no user yet. So it is
	// ended too, though it may be a standby's driver.
	v.kill(v.sessions(others))
	if h.gap != nil { // This does nothing here, and stops the applier of each standby, which lacks the commits that are in no log.
		v.writeAsServer()
		v.do("INSERT INTO tenure.epoch (id) SELECT id FROM tenure.epoch WHERE gap IS NULL /* The primary has commits that are in no log. */")
	}
	if r.writer = v.row("SELECT @@global.server_id AS id")["id"]; h.mark().number != p.Token {
		v.logNothing(gtid{tokenDomain, r.writer, p.Token})
	}
	if !resumes {
		d.storeToken(v, h.stored, r)
	}
	v.confine()
	v.openGate()
	v.setQuorum(p.Quorum)
	if err := d.admitMembers(v, p.Quorum, afresh); err != nil {
		return err
	}
	if afresh {
		v.kill(v.sessions(ofStandbys))
	}
	held = held.with(gtid{tokenDomain, r.writer, p.Token})
	r.reached.Store(&held)
	d.reign.Store(r)
	v.kill(v.sessions(others + " AND user <> 'unauthenticated user' AND NOT " + ofStandbys)) // One that is in init_connect is on no list.
	v.do("SET GLOBAL read_only = 0")
	return nil
}

// storeToken replaces only the name that this server has, so a standby that was given another shard's data stays known as that.
func (d *driver) storeToken(v *visit, old stored, r *reign) {
	v.writeAsServer()
	if !old.exists {
		v.do("CREATE DATABASE IF NOT EXISTS tenure")
		v.do("CREATE TABLE IF NOT EXISTS tenure.epoch (id INT PRIMARY KEY, token BIGINT UNSIGNED, readings BIGINT UNSIGNED, shard BLOB) ENGINE = InnoDB")
	}
	if old.origin == "" { // The columns are invisible, since an earlier release on another replica writes the row without naming any.
		v.do("ALTER TABLE tenure.epoch ADD IF NOT EXISTS origin TEXT INVISIBLE, ADD IF NOT EXISTS gap TEXT INVISIBLE")
	}
	if old.exists {
		v.do("UPDATE tenure.epoch SET token = ?, shard = ?, origin = ?, gap = NULL WHERE id = 1 AND shard = ?", r.token, d.terms.Shard, r.origin, old.shard)
	} else {
		v.do("INSERT IGNORE INTO tenure.epoch (id, token, readings, shard, origin) VALUES (1, ?, 0, ?, ?)", r.token, d.terms.Shard, r.origin)
	}
}

// forever is thirty years, in milliseconds.
const forever = 1_000_000_000_000

func timeoutOf(quorum client.Quorum) int64 {
	if quorum.Copies > 1 {
		return forever
	}
	return 0
}

// setQuorum keeps semi-synchronous replication on even with no quorum, since a standby acknowledges writes only if that was on when it
// connected.
func (v *visit) setQuorum(quorum client.Quorum) {
	v.do(`SET GLOBAL rpl_semi_sync_master_timeout = ?, GLOBAL rpl_semi_sync_master_wait_point = AFTER_SYNC,
		GLOBAL rpl_semi_sync_master_wait_no_slave = 1, GLOBAL rpl_semi_sync_master_enabled = 1`, timeoutOf(quorum))
}

func (d *driver) SetQuorum(ctx context.Context, quorum client.Quorum) error {
	return d.visit(ctx, func(v *visit) error {
		r := d.reign.Load()
		if r == nil {
			return errNotLeading
		}
		h, err := d.admit(v, database.Act{Purpose: database.ToLead, Token: r.token, Quorum: quorum})
		if err != nil || h.id != r.writer {
			return cmp.Or(err, errNotLeading)
		}
		d.alone(v, d.leading, func() {
			if quorum.Copies < 2 {
				r.quorum = quorum
			}
			v.setQuorum(quorum)
			err = d.admitMembers(v, quorum, false)
			// A primary that has given up on its standbys waits again only once one has answered its latest write.
			for began := time.Now(); err == nil && quorum.Copies > 1 && v.status("Rpl_semi_sync_master_status") != "ON"; {
				v.confirmedPosition(h)
				err = cmp.Or(v.err, local.Pause(ctx, began))
			}
			if err == nil && v.err == nil {
				r.quorum = quorum
			}
		})
		return err
	})
}
