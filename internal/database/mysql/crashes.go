package mysql

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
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

var errBrokenTables = errors.New("it has crashed, and has tables of an engine such as MyISAM or Aria, which does not keep rows and GTIDs together")

// brokenTables records its verdict in the binary log, or an orderly restart would hide the crash.
func (v *visit) brokenTables(h history) error {
	if !v.hasCrashed() || v.row("SELECT 1"+applicationsTables+" AND engine IN ('MyISAM', 'Aria', 'ARCHIVE', 'CSV') LIMIT 1") == nil {
		return nil
	}
	v.accuse(h, crasher)
	v.forgive(errOutOfOrder, errLockWait)
	return errBrokenTables
}

// hasCrashed reports whether the server's last run left a binary log that ends neither with a stop nor with the name of the next.
func (v *visit) hasCrashed() bool {
	bare := 19 // That is the size of an event with no body. A rotation has a place and a name too.
	if v.is("@@binlog_checksum <> 'NONE'") {
		bare += crc32.Size
	}
	files := slices.Collect(v.rows("SHOW BINARY LOGS"))
	for _, file := range slices.Backward(files[:max(0, len(files)-1)]) {
		size, _ := strconv.Atoi(file["File_size"]) // It is a number.
		endsWith := func(kind string, length int) bool {
			event := v.row("SHOW BINLOG EVENTS IN ? FROM ? LIMIT 1", file["Log_name"], max(0, size-length))
			return !v.forgive(errUnreadableLog) && event["Event_type"] == kind
		}
		if !endsWith("Rotate", bare+binary.Size(uint64(0))+len(file["Log_name"])) {
			return !endsWith("Stop", bare)
		}
	}
	return false
}
