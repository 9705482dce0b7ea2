package mysql

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"tenure/client"
)

// The driver owns two GTID domains. A promotion logs nothing but its mark in tokenDomain, with the token for its number and the reign's
// server_id for its writer. No dump reaches that. A server that does not lead logs its own statements in asideDomain: see asides.go.
const tokenDomain, asideDomain = "4294967294", "4294967295"

// nothing is a statement that is logged, and that has no effect wherever and whenever it is applied.
const nothing = "DROP VIEW IF EXISTS tenure.nothing"

// A history is what a server shows of where its data came from.
type history struct {
	// id and domain are what a new session would write under.
	id, domain string
	writable   bool
	// logged has the last of each domain and writer in the binary log.
	logged []gtid
	// applied is what the applier has done or the driver has vouched for, and received is what has come since the server started.
	applied, received gtids
	// standby is the row of SHOW SLAVE STATUS, if there is one.
	standby map[string]string
	stored
}

// stored is the row of tenure.epoch.
type stored struct {
	exists bool
	token  uint64
	shard  string
	// origin says what the data was when Tenure first led it: see origin.go. It is empty if the token was stored with no mark.
	origin string
	// gap stands for commits of this server's that are in no log: see checkLog.
	gap []gtid
}

// history reads the table first, since a promotion writes that last.
func (v *visit) history() (h history) {
	h.stored = v.stored()
	locked := v.forgive(errLockWait)
	now := v.row(`SELECT @@global.server_id AS id, @@global.gtid_domain_id AS domain, @@read_only = 0 AS writable, @@gtid_binlog_state AS logged`)
	h.id, h.domain, h.writable, h.logged = now["id"], now["domain"], now["writable"] == "1", parse(now["logged"])
	h.standby = v.row("SHOW SLAVE STATUS")
	h.received = gtids{}.with(parse(h.standby["Gtid_IO_Pos"])...)
	h.applied = gtids{}.with(parse(v.row("SELECT @@gtid_slave_pos AS applied")["applied"])...)
	if locked && !h.leads() && v.err == nil {
		v.err = errors.New("another session has locked the table tenure.epoch")
	}
	return h
}

func (v *visit) stored() stored {
	row := v.row("SELECT token, shard, origin, gap FROM tenure.epoch")
	if v.forgive(errNoSuchColumn) {
		row = v.row("SELECT token, shard FROM tenure.epoch")
	}
	v.forgive(errNoSuchTable)
	token, _ := strconv.ParseUint(row["token"], 10, 64) // It is zero if there is none.
	return stored{exists: row != nil, token: token, shard: row["shard"], origin: row["origin"], gap: parse(row["gap"])}
}

// mark returns that of the last promotion which left one.
func (h history) mark() gtid {
	return lastOf(slices.Concat(h.logged, h.applied.list(), h.gap), tokenDomain)
}

// leads reports whether the server was promoted in its present run, and its demotion has not ended.
func (h history) leads() bool {
	return h.id != "" && lastOf(h.logged, tokenDomain).writer == h.id
}

// epoch outlasts a dump that is restored on the primary, which rolls the table back.
func (h history) epoch() uint64 {
	if h.leads() {
		return h.mark().number
	}
	return max(h.mark().number, h.token)
}

// byHolder reports whether a holder wrote a transaction of the binary log.
func (h history) byHolder(g gtid) bool {
	wrote := func(other gtid) bool { return other.writer == g.writer }
	known := slices.Concat(h.applied.list(), h.received.list())
	switch mark := h.mark(); {
	case h.leads(), h.epoch() == 0, h.applied[g.domain] == g:
		return true
	case mark.number < h.epoch(): // The reign left no mark, so its id is not known. A server with no source was its holder.
		return h.standby == nil || slices.ContainsFunc(known, wrote)
	}
	return slices.ContainsFunc(slices.Concat(h.logged, h.gap, known), func(m gtid) bool { return m.domain == tokenDomain && wrote(m) })
}

// held is what the server has of the shard's history.
func (h history) held() gtids {
	return h.applied.with(h.gap...).with(slices.DeleteFunc(slices.Clone(h.logged), func(g gtid) bool { return !h.byHolder(g) })...)
}

func (h history) position() client.Position {
	return client.Position{Epoch: h.epoch(), Offset: h.held().sum()}
}

// fork returns why the data may be other than held says, apart from its asides.
func (h history) fork() error {
	if h.leads() {
		return nil
	}
	if h.origin != "" && h.token > max(h.mark().number, h.received[tokenDomain].number) {
		return errNoPlace
	}
	for _, g := range h.logged {
		// The applier logs a transaction before it counts it. If that is not the one that it has received, it stops when it gets there.
		applying := h.standby["Slave_SQL_Running"] == "Yes" && h.received.has(g)
		if g.domain != asideDomain && g == lastOf(h.logged, g.domain) && g.number >= h.applied[g.domain].number && !h.byHolder(g) && !applying {
			return fmt.Errorf("no holder wrote the transaction %v in its binary log", g)
		}
	}
	return h.accusation()
}

var errNoPlace = errors.New("its GTIDs are not those of its data, as after RESET MASTER on a primary; " +
	"if it has just been restored from a backup, set gtid_slave_pos to the backup's")
