package mysql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"tenure/internal/core/timing"
	"tenure/internal/database"
	"tenure/internal/database/local"
)

var errWritable = errors.New("it takes writes")

// A link is what Follow remembers of the standby's connection to the holder.
type link struct {
	// place is how far the standby had last read, and released is where Follow last looked for commits that wait in vain.
	place, released string
	// heard is when the place or the count of heartbeats last changed.
	heartbeats string
	heard      time.Time
}

func (d *driver) Follow(ctx context.Context, holder database.Holder) error {
	follow := database.Act{Purpose: database.ToFollow, Token: holder.Token}
	return d.visit(ctx, func(v *visit) error {
		h, err := d.admit(v, follow)
		switch {
		case err != nil:
			return err
		case h.writable:
			return errWritable
		}
		host, port := holder.HostPort(v.row("SELECT @@port AS port")["port"])
		pointed := (d.followed.Load() == holder.Token || h.epoch() == holder.Token) && h.domain == asideDomain &&
			h.standby["Master_Host"] == host && h.standby["Master_Port"] == port && h.standby["Using_Gtid"] == "Slave_Pos"
		if pointed && h.standby["Slave_IO_Running"] == "Yes" && h.standby["Slave_SQL_Running"] == "No" && h.standby["Last_SQL_Errno"] == "0" {
			d.alone(v, d.channel, func() { v.startApplier("START SLAVE SQL_THREAD") }) // It keeps the relay log while the other thread runs.
			h = d.history(v)
		}
		follows := pointed && v.receives(h.standby)
		if follows {
			d.followed.Store(holder.Token)
			if look, err := d.link.watch(v, h.standby); !look {
				return err
			}
		}
		primary, err := d.holderAt(net.JoinHostPort(host, port))
		if err != nil {
			return err
		}
		defer primary.Close()
		if !follows {
			if err := cmp.Or(v.err, primary.awaitWelcome(ctx, holder.Token, d.terms.Node)); err != nil {
				return err
			}
			d.alone(v, d.channel, func() { err = d.repoint(v, primary, follow) })
			if d.link = (link{}); err != nil {
				return err
			}
		}
		if err := primary.releaseCommits(v, d.history(v), holder.Token); err != nil {
			return fmt.Errorf("tell the holder what this standby has: %v", err)
		}
		d.link.released = d.link.place
		return nil
	})
}

// watch fails if the link has gone silent. A standby also reconnects by itself, and commits may then be left waiting: see releaseCommits.
// So it asks for a look at the holder once at each place where the standby's log has stopped moving.
func (l *link) watch(v *visit, status map[string]string) (look bool, err error) {
	place, heartbeats := status["Master_Log_File"]+" "+status["Read_Master_Log_Pos"], v.status("Slave_received_heartbeats")
	look = place == l.place && place != l.released
	if place != l.place || heartbeats != l.heartbeats {
		l.place, l.heartbeats, l.heard = place, heartbeats, time.Now()
	}
	if time.Since(l.heard) > timing.ReplicaWait {
		return false, errors.New("it hears nothing from the holder")
	}
	return look, nil
}

// repoint needs the channel.
func (d *driver) repoint(v *visit, holder *primary, follow database.Act) error {
	// What the standby has received may be the only other copy of a confirmed write, and CHANGE MASTER throws it away. So it is applied
	// first. An applier that cannot do that, though the data fits, gets another try, with the holder's log.
	stuck := (&catchUp{driver: d, v: v, urgent: true}).run()
	if stuck != nil && !errors.Is(stuck, errStopped) {
		return stuck
	}
	h, err := d.admit(v, follow)
	if err != nil {
		return err
	}
	if stuck != nil && slices.Contains(mismatches, h.standby["Last_SQL_Errno"]) {
		return fmt.Errorf("%w: %w", database.ErrNeedsRebuild, stuck)
	}
	from, password, theirs := h.held().list(), "", history{}
	err = holder.visit(v.ctx, func(source *visit) error {
		if password = source.takeOver(d.terms.Node); password == "" && (h.standby == nil || h.standby["Last_IO_Errno"] == strconv.Itoa(errAccessDenied)) {
			password = d.config.Passwd // It has none that works, and a promotion sets this one.
		}
		theirs = source.history()
		if aside := lastOf(theirs.logged, asideDomain); aside.number > 0 && theirs.domain != asideDomain {
			from = append(from, aside) // They are not asked for, since the holder may have purged them.
		}
		refusal := v.checkSource(h, source, theirs)
		return cmp.Or(v.err, source.err, refusal)
	})
	if err == nil && stuck != nil {
		err = d.guard.Discarding(v.ctx)
	}
	if err != nil {
		return err
	}
	if err := d.pointAt(v, holder.config.Addr, password, from); err != nil {
		return err
	}
	d.followed.Store(follow.Token)
	if err := v.awaitReceiving(); err != nil || stuck == nil {
		return err
	}
	// It would otherwise pass for sound until its applier came to the same place again.
	return (&catchUp{driver: d, v: v}).await(func(now history) bool { return now.held().sum() > h.held().sum() || now.held().covers(theirs.held()) })
}

func (d *driver) pointAt(v *visit, address, password string, from []gtid) error {
	host, port, _ := net.SplitHostPort(address) // It was joined from these.
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil {
		return fmt.Errorf("the holder's port: %w", err)
	}
	d.stopApplying(v)
	// A replay must find its relay log after a loss of power, and reads a file from its start.
	v.do("SET GLOBAL sync_master_info = 1, GLOBAL sync_relay_log_info = 1, GLOBAL max_relay_log_size = 4 << 20")
	// The applier would otherwise wait for standbys of its own.
	v.do("SET GLOBAL rpl_semi_sync_master_enabled = 0, GLOBAL rpl_semi_sync_slave_enabled = 1, GLOBAL rpl_semi_sync_slave_kill_conn_timeout = 1")
	v.confine()
	if d.vouch(v, from, asideDomain); v.err != nil {
		return v.err
	}
	login, args := "", []any{host, number, userPrefix + d.terms.Node}
	if password != "" {
		login, args = ", master_password = ?", append(args, password)
	}
	change := func() {
		v.steer("CHANGE MASTER TO master_host = ?, master_port = ?, master_user = ?, master_use_gtid = slave_pos, "+
			"master_connect_retry = 1, master_heartbeat_period = 1"+login, args...)
	}
	if change(); v.forgive(errMasterInfo) { // A crash in a promotion can leave the name of a relay log that has been deleted.
		v.steer("RESET SLAVE ALL")
		change()
	}
	if refusal := refusalOf(v.err); refusal != nil { // Its text may quote the password.
		return fmt.Errorf("CHANGE MASTER has failed with the error %d", refusal.Number)
	}
	v.startApplier("START SLAVE")
	return v.err
}

// receives reports whether the standby gets the holder's log. It requires the name of a log file too, since a standby counts as connected
// before the holder has accepted its position.
func (v *visit) receives(status map[string]string) bool {
	return status["Slave_IO_Running"] == "Yes" && status["Slave_SQL_Running"] == "Yes" && status["Master_Log_File"] != "" &&
		v.status("Rpl_semi_sync_slave_status") == "ON"
}

// mismatches are the applier's errors which mean that the data is not what the log was written for: a table, a column, a row or an XA
// transaction is missing, or is there already.
var mismatches = strings.Fields("1032 1049 1050 1054 1060 1062 1146 1397 1440 1451 1452 1677")

func (v *visit) awaitReceiving() error {
	for began := time.Now(); ; {
		status := v.row("SHOW SLAVE STATUS")
		switch {
		case v.receives(status) || v.err != nil:
			return v.err
		case status["Last_IO_Errno"] == strconv.Itoa(errNotInLog): // It has writes that the holder lacks, or needs some that are purged.
			return fmt.Errorf("%w: %s", database.ErrNeedsRebuild, status["Last_IO_Error"])
		case status["Last_IO_Errno"] != "0" || status["Last_SQL_Errno"] != "0":
			return fmt.Errorf("replication has failed: %s", cmp.Or(status["Last_IO_Error"], status["Last_SQL_Error"]))
		}
		if err := local.Pause(v.ctx, began); err != nil {
			return err
		}
	}
}
