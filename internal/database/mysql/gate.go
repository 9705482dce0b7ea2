package mysql

import (
	"fmt"
	"regexp"
	"strconv"
	"time"

	"tenure/internal/database/local"
)

// While commits wait in vain for a standby, a gate holds applications' logins back, for two reasons. A client cancels a statement by
// logging in and sending KILL QUERY, and MariaDB then confirms the commit, with the rest of its group. And clients that time out and try
// again would use up the connections, which the standbys need in order to end the wait.
//
// The gate is a prefix of init_connect, which accounts with CONNECTION ADMIN skip. It has the usual max_connections, which is doubled
// meanwhile. A login waits, or is refused if it would have been.
const gate = `BEGIN NOT ATOMIC /* tenure hold: %[1]d */ WHILE @@global.init_connect LIKE 'BEGIN NOT ATOMIC /* tenure hold%%' DO
	IF (SELECT variable_value FROM information_schema.global_status WHERE variable_name = 'Threads_connected') > %[1]d THEN
		SIGNAL SQLSTATE '08004' SET MESSAGE_TEXT = 'Too many connections, and commits are waiting for a standby';
	END IF; DO sleep(0.1); END WHILE; END;`

var closedGate = regexp.MustCompile(`(?s)^BEGIN NOT ATOMIC /\* tenure hold: (\d+) .*? END WHILE; END;(.*)$`)

// stalls reports whether commits wait for a standby, and none is answered within our patience.
func (v *visit) stalls() bool {
	const waiting, answered = "Rpl_semi_sync_master_wait_sessions", "Rpl_semi_sync_master_yes_tx"
	first := v.statuses("Rpl_semi_sync_master_%")
	for began, now := time.Now(), first; v.err == nil && now[waiting] != "0" && now[answered] == first[answered]; {
		if time.Since(began) > patience {
			return true
		}
		v.err = local.Pause(v.ctx, began)
		now = v.statuses("Rpl_semi_sync_master_%")
	}
	return false
}

func (v *visit) closeGate() {
	set := v.row("SELECT @@global.init_connect AS init, @@max_connections AS most")
	if most, err := strconv.Atoi(set["most"]); err == nil && !closedGate.MatchString(set["init"]) {
		v.do("SET GLOBAL init_connect = ?, GLOBAL max_connections = ?", fmt.Sprintf(gate, most)+set["init"], 2*most)
	}
}

func (v *visit) openGate() {
	if was := closedGate.FindStringSubmatch(v.row("SELECT @@global.init_connect AS init")["init"]); was != nil {
		v.do(fmt.Sprintf("SET GLOBAL init_connect = ?, GLOBAL max_connections = if(@@max_connections = 2 * %[1]s, %[1]s, @@max_connections)", was[1]), was[2])
	}
}
