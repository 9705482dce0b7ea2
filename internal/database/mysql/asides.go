package mysql

import (
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
)

// An aside is a statement that a server logs while it does not lead. It has a domain of its own, so that it neither counts in a position
// nor stops the applier. One that changes no row is excused, and any other is a fork.

var harmless = regexp.MustCompile("(?is)^(use `[^`]*`; )?\\s*(/\\*[^!M].*?\\*/\\s*)?" +
	`(FLUSH|(ANALYZE|OPTIMIZE)\s+TABLES?|DROP\s+(/\*!\d+\s+)?TEMPORARY)\b`)

// excuser is the writer of an aside which says that all before it were harmless. That outlasts the logs that showed it.
// The asides of the other two each record a fork that nothing else would show for long: see brokenTables and skipped.
const excuser, crasher, skipper = "4294967295", "4294967294", "4294967293"

func (v *visit) accuse(h history, writer string) {
	v.logNothing(gtid{asideDomain, writer, lastOf(h.logged, asideDomain).number + 1})
}

// accusation returns the fork that accuse has recorded, if any.
func (h history) accusation() error {
	for _, g := range h.logged {
		switch g.writer {
		case crasher:
			return errBrokenTables
		case skipper:
			return errSkipped
		}
	}
	return nil
}

// takeNewID sets what new sessions write under.
func (v *visit) takeNewID(domain string) {
	v.do(fmt.Sprintf("SET GLOBAL server_id = %d, GLOBAL gtid_domain_id = %s", 1+rand.Uint32N(math.MaxUint32-3), domain))
}

// A bookmark is a place in the binary log before which all asides were harmless. It spares reading a whole file, and lets a search that was
// cut off go on.
type bookmark struct {
	// id is the server's, which changes whenever its log may have been replaced.
	id, file, place string
	last            gtid
	harm            error
}

// logEnd is where the last commit ends. Unlike SHOW MASTER STATUS, it waits for no commit.
func (v *visit) logEnd() (file, place string) {
	end := v.statuses("Binlog_snapshot_%")
	return end["Binlog_snapshot_file"], end["Binlog_snapshot_position"]
}

// judge returns the harm that the asides of a history have done. The log ended at a place before that history was read.
func (b *bookmark) judge(v *visit, h history, file, place string) error {
	last := lastOf(h.logged, asideDomain)
	switch {
	case last.number == 0, last.writer == excuser, last == b.last && b.harm == nil:
	case b.harm != nil && slices.ContainsFunc(h.logged, func(g gtid) bool { return g.writer == b.last.writer }):
		return b.harm
	default:
		if b.id != h.id || b.file == "" || b.harm != nil {
			*b = v.lastExcused(h)
		}
		if b.readTo(v, last); b.harm != nil || v.err != nil {
			return b.harm
		}
		if v.is("NOT @@rpl_semi_sync_master_enabled") { // Strict mode refuses the number if there has been another aside since.
			v.logNothing(gtid{asideDomain, excuser, last.number + 1})
			v.forgive(errOutOfOrder, errLockWait)
		}
		return nil
	}
	*b = bookmark{id: h.id, file: file, place: place, last: last}
	return nil
}

// lastExcused returns the start of the newest file before which there is no aside that has not been excused.
func (v *visit) lastExcused(h history) bookmark {
	excused := lastOf(slices.DeleteFunc(slices.Clone(h.logged), func(g gtid) bool { return g.writer != excuser }), asideDomain)
	for _, file := range slices.Backward(v.logFiles()) {
		for head := range v.rows("SHOW BINLOG EVENTS IN ? LIMIT 3", file) {
			if head["Event_type"] == "Gtid_list" && lastOf(parse(head["Info"]), asideDomain).number <= excused.number {
				return bookmark{id: h.id, file: file, place: "4", last: excused}
			}
		}
	}
	return bookmark{}
}

func (v *visit) logFiles() (files []string) {
	for file := range v.rows("SHOW BINARY LOGS") {
		files = append(files, file["Log_name"])
	}
	return files
}

// readTo moves the bookmark past an aside, or to the first that did harm.
func (b *bookmark) readTo(v *visit, last gtid) {
	files := v.logFiles()
	for i := slices.Index(files, b.file); i >= 0 && i < len(files) && v.err == nil; i++ {
		if b.file != files[i] {
			b.file, b.place = files[i], "4"
		}
		var aside gtid
		for event := range v.rows("SHOW BINLOG EVENTS IN ? FROM "+b.place, b.file) {
			switch {
			case aside.number > b.last.number:
				if b.last = aside; aside.writer != excuser && (event["Event_type"] != "Query" || !harmless.MatchString(event["Info"])) {
					b.harm = fmt.Errorf("it wrote %v while it did not lead, which is in %s at %s", aside, b.file, b.place)
				}
				if b.harm != nil || aside == last {
					return
				}
			case event["Event_type"] == "Gtid":
				b.place, aside = event["Pos"], lastOf(parse(event["Info"]), asideDomain)
			}
		}
	}
	if v.err == nil {
		b.last, b.harm = last, fmt.Errorf("it wrote %v while it did not lead, in a binary log that has been purged", last)
	}
}

// logNothing logs a GTID of our choice. The session must call writeAsServer before it writes anything else.
func (v *visit) logNothing(g gtid) {
	v.do(fmt.Sprintf("SET SESSION gtid_domain_id = %s, SESSION server_id = %s", g.domain, g.writer))
	v.do("SET SESSION gtid_seq_no = ?", g.number) // It is checked against the domain that the session has.
	v.do(nothing)
	v.spoilt = v.spoilt || v.err != nil // The number would go to its next write.
}
