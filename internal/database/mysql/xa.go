package mysql

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// brokenXA names a transaction that is prepared though the binary log has its end. Recovery leaves one so if the crash came in between, and
// its GTID would then pass for its rows.
func (v *visit) brokenXA() error {
	unseen := map[string]bool{}
	for xa := range v.rows("XA RECOVER") {
		cut, _ := strconv.Atoi(xa["gtrid_length"]) // It is a number.
		unseen[fmt.Sprintf("X'%x',X'%x',%s", xa["data"][:cut], xa["data"][cut:], xa["formatID"])] = true
	}
	if len(unseen) == 0 {
		return nil
	}
	for _, file := range slices.Backward(v.logFiles()) {
		last := map[string]string{}
		for event := range v.rows("SHOW BINLOG EVENTS IN ?", file) {
			if words := strings.SplitN(event["Info"], " ", 3); len(words) == 3 && words[0] == "XA" {
				if unseen[words[2]] {
					last[words[2]] = words[1]
				}
			}
		}
		v.forgive(errUnreadableLog) // The crash has torn its last event.
		for xid, verb := range last {
			if delete(unseen, xid); verb != "PREPARE" {
				return fmt.Errorf("it crashed in XA %s %s, which is logged and not done", verb, xid)
			}
		}
		if len(unseen) == 0 {
			return nil
		}
	}
	return fmt.Errorf("%d of its prepared XA transactions are in no binary log", len(unseen))
}
