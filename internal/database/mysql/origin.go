package mysql

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"tenure/internal/database"
)

// GTIDs say nothing of data from before the binary log. So the first promotion stores an origin: the fingerprint that a replica must have
// if it is to get all the rest from the log's start, or that there is none.
const noTables, noFingerprint = "no tables", "unknown"

const applicationsTables = ` FROM information_schema.tables
	WHERE table_schema NOT IN ('mysql', 'sys', 'performance_schema', 'information_schema', 'tenure')`

func (v *visit) hasTables() bool { return v.row("SELECT 1"+applicationsTables+" LIMIT 1") != nil }

// fingerprint covers the tables' names, and which have rows.
func (v *visit) fingerprint() string {
	if !v.hasTables() {
		return noTables
	}
	quote := func(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }
	var sum uint32
	for _, table := range slices.Collect(v.rows("SELECT table_schema AS db, table_name AS name" + applicationsTables + " AND table_type <> 'VIEW'")) {
		name := quote(table["db"]) + "." + quote(table["name"])
		sum += crc32.ChecksumIEEE(fmt.Append(nil, name, v.row("SELECT 1 FROM "+name+" LIMIT 1") == nil))
	}
	return fmt.Sprint(sum)
}

// originOf returns what a promotion is to store.
func (v *visit) originOf(h history) string {
	switch {
	case h.origin != "":
		return h.origin
	case !v.hasTables() || h.epoch() == 0 && len(h.held()) == 0:
		return v.fingerprint()
	}
	return noFingerprint
}

// checkSource fails if the holder's log would not turn a standby's data into the holder's. MariaDB itself checks only that the standby's
// last GTIDs are in that log.
func (v *visit) checkSource(ours history, holder *visit, theirs history) error {
	held := ours.held()
	for _, last := range theirs.held() {
		if !held.has(last) && lastOf(theirs.logged, last.domain).number == 0 {
			return fmt.Errorf("%w: the holder's binary log lacks the transaction %v", database.ErrNeedsRebuild, last)
		}
	}
	if ours.epoch() > 0 {
		return nil
	}
	origin, hasTables := holder.originOf(theirs), v.hasTables()
	switch {
	case hasTables && len(held) > 0 && origin != noTables: // It is a backup from before the first promotion.
	case v.fingerprint() == origin && (len(held) > 0 || theirs.hasOnlyLed() || holder.logsFromTheStart()):
	case hasTables:
		return fmt.Errorf("%w; if it is a backup of the primary, set its gtid_slave_pos to the backup's", database.ErrForeign)
	default:
		return fmt.Errorf("%w: it is empty, and the holder has data that its binary log lacks; restore a backup", database.ErrNeedsRebuild)
	}
	return nil
}

// hasOnlyLed reports whether a primary has all of its transactions from its own log. That needs no look at the log, which would wait
// behind any commit that is waiting for this very standby.
func (h history) hasOnlyLed() bool { return h.leads() && len(h.applied) == 0 && len(h.gap) == 0 }

// logsFromTheStart is false for a server that was restored from a backup, or whose log was reset.
func (v *visit) logsFromTheStart() bool {
	for _, file := range v.logFiles() {
		for event := range v.rows("SHOW BINLOG EVENTS IN ? LIMIT 16", file) {
			if first := parse(event["Info"]); event["Event_type"] == "Gtid" && first[0].domain != tokenDomain {
				return first[0].number == 1
			}
		}
	}
	return false
}
