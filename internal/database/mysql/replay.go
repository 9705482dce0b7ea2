package mysql

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"tenure/internal/database/local"
)

// A standby confirms what is in its relay log, and START SLAVE deletes that if it goes by GTIDs. So one that has restarted first applies
// the log by its place in the file. A replay can be cut off and begun again, since each finds its place by what has been applied.

// awaitsReplay reports whether the server is a standby that nothing has set going since it started.
func (v *visit) awaitsReplay() bool {
	if !v.isAsAtStart("SERVER_ID") {
		return false
	}
	status := v.row("SHOW SLAVE STATUS")
	started := status != nil && (status["Slave_IO_Running"] != "No" || status["Gtid_IO_Pos"] != "")
	// The id is looked at again, since we may have started it meanwhile. A standby from before Tenure has confirmed nothing to a quorum.
	if started && v.epoch() > 0 && v.isAsAtStart("SERVER_ID") {
		v.do("SET GLOBAL init_slave = if(@@init_slave = ?, @@init_slave, ?)", startedWritable, startedReceiving)
	}
	return status != nil && !started
}

// replay returns once all that the standby had received before it restarted is applied.
func (d *driver) replay(v *visit) error {
	if err := d.channel.Acquire(v.ctx, 1); err != nil {
		return err
	}
	defer d.channel.Release(1)
	if !v.awaitsReplay() {
		return v.err
	}
	if status := v.row("SHOW SLAVE STATUS"); status["Slave_SQL_Running"] == "No" {
		file, place := v.firstUnapplied(status["Relay_Log_File"])
		if file == "" {
			return v.err
		}
		// A crash can tear the last event. Parallel workers would then drop the transactions before it, and they do not say when they are done.
		d.parallelMode = cmp.Or(d.parallelMode, v.row("SELECT @@slave_parallel_mode AS mode")["mode"])
		v.do("SET GLOBAL slave_parallel_mode = 'none', GLOBAL rpl_semi_sync_master_enabled = 0")
		v.do("CHANGE MASTER TO master_use_gtid = no, relay_log_file = ?, relay_log_pos = "+place, file)
		v.do("START SLAVE SQL_THREAD")
	}
	for began := time.Now(); v.err == nil; {
		switch status := v.row("SHOW SLAVE STATUS"); {
		case strings.Contains(status["Slave_SQL_Running_State"], "has read all relay log"), status["Last_SQL_Errno"] == strconv.Itoa(errTornRelayLog):
			d.stopApplying(v)
			v.takeNewID() // That shows that it is done.
			return v.err
		case status["Slave_SQL_Running"] != "Yes":
			return cmp.Or(v.err, fmt.Errorf("it cannot apply what it had received before it restarted: %s", status["Last_SQL_Error"]))
		}
		if err := local.Pause(v.ctx, began); err != nil {
			return err
		}
	}
	return v.err
}

func (d *driver) stopApplying(v *visit) {
	if v.do("STOP SLAVE"); d.parallelMode != "" {
		if v.do("SET GLOBAL slave_parallel_mode = ?", d.parallelMode); v.err == nil {
			d.parallelMode = ""
		}
	}
}

var gtidOfEvent = regexp.MustCompile(`GTID (\d+-\d+-\d+)`)

// firstUnapplied looks in a relay log and those after it. It returns no file if all has been applied.
func (v *visit) firstUnapplied(from string) (file, place string) {
	have, dot := v.gtids(), strings.LastIndex(from, ".")+1
	n, err := strconv.Atoi(from[dot:])
	for exists := err == nil; exists; n++ {
		exists = false
		for event := range v.rows("SHOW RELAYLOG EVENTS IN ?", fmt.Sprintf("%s%06d", from[:dot], n)) {
			if exists = true; event["Event_type"] != "Gtid" {
				continue
			}
			if gtid := gtidOfEvent.FindStringSubmatch(event["Info"]); gtid == nil || have.with(gtid[1]).sum() > have.sum() {
				return event["Log_name"], event["Pos"]
			}
		}
		if isError(v.err, errUnreadableLog) { // Its last event is torn, or it is the one after the last.
			v.err = nil
		}
	}
	return "", ""
}
