package mysql

import (
	"fmt"
	"regexp"
	"strconv"
)

// START SLAVE, CHANGE MASTER and RESET SLAVE can each delete a relay log, and with it writes that the standby has confirmed. The server
// counts these statements, and the driver notes how many of them were its own.
//
// The note is in the variable init_slave. The statement there does nothing, lasts until the server restarts, and is seen by the next
// `tenure hold` too. A server that was started with unsafe settings has that noted instead.
const startedWritable, startedReceiving = "DO 'it was started without read_only'", "DO 'it was started without skip_slave_start'"

var steeringNote = regexp.MustCompile(`^DO 'steered by tenure hold', (\d+);`)

// steerings returns how many such statements the server has run, how many of those are accounted for, and the rest of init_slave.
func (v *visit) steerings() (all, known int, rest string) {
	for counter := range v.rows("SHOW GLOBAL STATUS WHERE variable_name IN ('Com_start_slave', 'Com_start_all_slaves', 'Com_change_master', 'Com_reset')") {
		n, _ := strconv.Atoi(counter["Value"]) // It is a number.
		all += n
	}
	rest = v.row("SELECT @@init_slave AS note")["note"]
	if note := steeringNote.FindStringSubmatch(rest); note != nil {
		known, _ = strconv.Atoi(note[1])
		return all, known, rest[len(note[0]):]
	}
	if all > 0 && !v.isAsAtStart("SERVER_ID") { // It was steered by a release that left no note.
		known = all
	}
	return all, known, rest
}

func (v *visit) noteSteerings(known int, rest string) {
	if rest != startedWritable && rest != startedReceiving {
		v.do("SET GLOBAL init_slave = ?", fmt.Sprintf("DO 'steered by tenure hold', %d;%s", known, rest))
	}
}

// steer runs such a statement, and needs the channel. It notes that first, or being cut off would pass for a loss.
func (v *visit) steer(statement string, args ...any) {
	_, known, rest := v.steerings()
	v.noteSteerings(known+1, rest)
	v.do(statement, args...)
}

// noticeSteering reports the loss that somebody else's statement may have caused, and returns the fork. If the channel is in use, its user
// calls this next.
func (d *driver) noticeSteering(v *visit, h history) (fork error) {
	if !d.channel.TryAcquire(1) {
		return nil
	}
	defer d.channel.Release(1)
	return d.accountForSteering(v, h)
}

func (d *driver) accountForSteering(v *visit, h history) (fork error) {
	all, known, rest := v.steerings()
	if h.epoch() > 0 {
		fork = v.skipped(h, all > known)
	}
	started := h.standby != nil && (h.standby["Slave_IO_Running"] != "No" || h.standby["Gtid_IO_Pos"] != "")
	if all == 0 && started && rest != startedWritable && h.epoch() > 0 { // A standby from before Tenure has confirmed nothing to a quorum.
		v.do("SET GLOBAL init_slave = ?", startedReceiving)
	}
	if all > known && h.epoch() > 0 && v.err == nil {
		v.err = d.guard.Discarding(v.ctx)
	}
	if all != known {
		v.noteSteerings(all, rest)
	}
	return fork
}

// mute keeps a standby from acknowledging writes. It goes on applying them, since they may mend it, as after a dump on the primary.
func (d *driver) mute(v *visit) {
	if v.status("Rpl_semi_sync_slave_status") != "ON" || !d.channel.TryAcquire(1) {
		return
	}
	defer d.channel.Release(1)
	status := v.row("SHOW SLAVE STATUS")
	v.do("SET GLOBAL rpl_semi_sync_slave_enabled = 0")
	if v.do("STOP SLAVE IO_THREAD"); status["Slave_IO_Running"] != "No" && status["Slave_SQL_Running"] == "Yes" {
		v.steer("START SLAVE IO_THREAD")
	}
}
