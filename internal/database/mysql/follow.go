package mysql

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"strconv"
	"time"

	"tenure/internal/database"
	"tenure/internal/database/local"
)

func (d *driver) Follow(ctx context.Context, holder database.Holder) error {
	return d.visit(ctx, func(v *visit) error {
		host, port := holder.HostPort(v.row("SELECT @@port AS port")["port"])
		status := v.row("SHOW SLAVE STATUS")
		pointed := d.followed.Load() == holder.Token && status["Master_Host"] == host && status["Master_Port"] == port
		follows := pointed && v.receives(status) && !v.isAsAtStart("SERVER_ID") // One that has restarted may share its id with another.
		// A standby also reconnects by itself, and commits may then be left waiting: see releaseCommits. So the holder is checked once at
		// each place where the standby's log has stopped moving.
		last, place := d.place, status["Master_Log_File"]+" "+status["Read_Master_Log_Pos"]
		if d.place = place; follows && (place != last || place == d.released) {
			return nil
		}
		primary, err := d.holderAt(net.JoinHostPort(host, port))
		if err != nil {
			return err
		}
		defer primary.Close()
		if !follows {
			if err := cmp.Or(v.err, primary.awaitWelcome(ctx, holder.Token, d.node)); err != nil {
				return err
			}
			if err := d.pointAt(v, host, port); err != nil {
				return err
			}
			d.followed.Store(holder.Token)
			if err := v.awaitReceiving(); err != nil {
				return err
			}
		}
		if err := primary.releaseCommits(v, holder.Token); err != nil {
			return fmt.Errorf("tell the holder what this standby has: %v", err)
		}
		d.released = place
		return nil
	})
}

func (d *driver) pointAt(v *visit, host, port string) error {
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil {
		return fmt.Errorf("the holder's port: %w", err)
	}
	// What the standby has received may be the only other copy of a confirmed write, and CHANGE MASTER throws it away. So it is applied
	// first.
	v.do("STOP SLAVE IO_THREAD")
	_, _ = d.replay(v), v.apply() // An applier that has stopped gets another try, with the holder's log.
	if err := d.channel.Acquire(v.ctx, 1); err != nil {
		return err
	}
	defer d.channel.Release(1)
	d.stopApplying(v)
	// A replay must find its relay log after a loss of power, and reads a file from its start.
	v.do("SET GLOBAL sync_master_info = 1, GLOBAL sync_relay_log_info = 1, GLOBAL max_relay_log_size = 4 << 20")
	// The applier would otherwise wait for standbys of its own.
	v.do("SET GLOBAL rpl_semi_sync_master_enabled = 0, GLOBAL rpl_semi_sync_slave_enabled = 1, GLOBAL rpl_semi_sync_slave_kill_conn_timeout = 1")
	v.takeNewID()
	if v.do("SET GLOBAL gtid_slave_pos = ?", v.gtids().String()); v.err != nil {
		return v.err
	}
	change := func() {
		v.do("CHANGE MASTER TO master_host = ?, master_port = ?, master_user = ?, master_password = ?, master_use_gtid = slave_pos, "+
			"master_connect_retry = 1", host, number, userPrefix+d.node, d.config.Passwd)
	}
	if change(); isError(v.err, errMasterInfo) { // A crash in a promotion can leave the name of a relay log that has been deleted.
		v.err = nil
		v.do("RESET SLAVE ALL")
		change()
	}
	if refusal := refusalOf(v.err); refusal != nil { // Its text may quote the password.
		return fmt.Errorf("CHANGE MASTER has failed with the error %d, as it does if the password is over 96 bytes", refusal.Number)
	}
	v.do("START SLAVE")
	return v.err
}

// receives reports whether the standby gets the holder's log. It requires the name of a log file too, since a standby counts as connected
// before the holder has accepted its position.
func (v *visit) receives(status map[string]string) bool {
	return status["Slave_IO_Running"] == "Yes" && status["Slave_SQL_Running"] == "Yes" && status["Master_Log_File"] != "" &&
		v.status("Rpl_semi_sync_slave_status") == "ON"
}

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
