package mysql

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"tenure/internal/database"
	"tenure/internal/database/local"
)

// A standby confirms what is in its relay log, and START SLAVE deletes that if it goes by GTIDs. So one whose threads have both stopped, as
// after a restart, applies the log by its places in the files. A replay can be cut off and begun again, since each finds its places by what
// has been applied.

var (
	errStopped = errors.New("it has stopped applying what it has received")
	errSlow    = errors.New("it is still applying what it has received")
)

// A catchUp applies what a standby has received. It needs the channel.
type catchUp struct {
	*driver
	v *visit
	// urgent has it stop receiving, and end the sessions that hold the applier up.
	urgent bool
	// limit is how long one transaction may take, or zero for any time.
	limit time.Duration
	// received is the most that the standby may have, or nil if that is not known.
	received gtids
}

// run returns nil once all is applied.
func (c *catchUp) run() error {
	v := c.v
	if fork := c.accountForSteering(v, c.history(v)); fork != nil {
		return fmt.Errorf("%w: %w", database.ErrForked, fork)
	}
	if c.urgent {
		v.do("STOP SLAVE IO_THREAD")
	}
	h := c.history(v)
	if h.standby == nil {
		return v.err
	}
	if h.standby["Using_Gtid"] != "No" && (h.standby["Slave_SQL_Running"] == "Yes" || h.standby["Slave_IO_Running"] != "No") {
		c.received = h.received
		err := c.await(func(h history) bool { return h.held().covers(c.received) })
		if !errors.Is(err, errStopped) || h.standby["Slave_IO_Running"] != "No" {
			return err
		}
	} else if h.standby["Slave_IO_Running"] != "No" { // Somebody else has set it going, without GTIDs.
		return errSlow
	}
	return c.replay()
}

// await returns once the applier is done.
func (c *catchUp) await(done func(history) bool) error {
	var reached uint64
	for began, moved := time.Now(), time.Now(); ; {
		status := c.v.row("SHOW SLAVE STATUS") // It is read first, since the applier may stop just after its last transaction.
		h := c.history(c.v)
		if sum := h.held().sum(); sum != reached {
			reached, moved = sum, time.Now()
		}
		switch {
		case c.v.err != nil || done(h):
			return c.v.err
		case status["Slave_SQL_Running"] != "Yes":
			return fmt.Errorf("%w: %s", errStopped, status["Last_SQL_Error"])
		case c.limit > 0 && time.Since(moved) > c.limit:
			return errSlow
		case c.urgent && time.Since(moved) > patience && len(c.v.sessions("user = 'system user' AND state LIKE 'Waiting for%lock'")) > 0:
			c.v.kill(c.v.sessions(others))
		}
		if err := local.Pause(c.v.ctx, began); err != nil {
			return err
		}
	}
}

func (c *catchUp) replay() error {
	v := c.v
	if v.row("SHOW SLAVE STATUS")["Slave_SQL_Running"] == "Yes" { // An earlier replay was cut off.
		if err := c.awaitStretch(false); err != nil && !errors.Is(err, errStopped) {
			return err
		}
	}
	h := c.history(v)
	stretches, received, whole := v.unapplied(h)
	if c.received = received.with(h.received.list()...); !whole {
		return fmt.Errorf("%w: its relay log lacks some transactions", errStopped)
	}
	for _, stretch := range stretches {
		// A crash can tear the last event. Parallel workers would then drop the transactions before it, and they do not say when they are done.
		c.parallelMode = cmp.Or(c.parallelMode, v.row("SELECT @@slave_parallel_mode AS mode")["mode"])
		v.do("SET GLOBAL slave_parallel_mode = 'none', GLOBAL rpl_semi_sync_master_enabled = 0")
		v.steer("CHANGE MASTER TO master_use_gtid = no, relay_log_file = ?, relay_log_pos = "+stretch.place, stretch.file)
		v.startApplier("START SLAVE SQL_THREAD")
		if err := c.awaitStretch(stretch.ends); err != nil {
			return err
		}
		if stretch.ends && !c.history(v).held().has(stretch.last) {
			return cmp.Or(v.err, errStopped)
		}
	}
	if !c.history(v).held().covers(h.received) { // What looked like a torn end was damage.
		return cmp.Or(v.err, fmt.Errorf("%w: its relay log is damaged", errStopped))
	}
	return v.err
}

func (c *catchUp) awaitStretch(ends bool) error {
	err := c.await(func(h history) bool {
		return strings.Contains(h.standby["Slave_SQL_Running_State"], "has read all relay log") || h.standby["Last_SQL_Errno"] == strconv.Itoa(errTornRelayLog) ||
			h.standby["Last_SQL_Errno"] == strconv.Itoa(errOutOfOrder) && ends
	})
	if err == nil {
		c.stopApplying(c.v)
	}
	return err
}

func (d *driver) stopApplying(v *visit) {
	if v.do("STOP SLAVE"); d.parallelMode != "" {
		if v.do("SET GLOBAL slave_parallel_mode = ?", d.parallelMode); v.err == nil {
			d.parallelMode = ""
		}
	}
}

// A stretch is a part of the relay log of which nothing has been applied. There can be several, since domains are applied side by side.
type stretch struct {
	file, place string
	last        gtid
	// ends means that a transaction follows which has been applied. Strict mode stops the applier there, where UNTIL can overshoot.
	ends bool
}

// unapplied reads all of the relay log. It is whole if it has each transaction after those that are applied.
func (v *visit) unapplied(h history) (stretches []stretch, received gtids, whole bool) {
	first := v.row("SHOW RELAYLOG EVENTS LIMIT 1")["Log_name"] // The status has the file of the domain that is furthest.
	v.forgive(errUnreadableLog)
	from := cmp.Or(first, h.standby["Relay_Log_File"])
	dot := strings.LastIndex(from, ".") + 1
	n, err := strconv.Atoi(from[dot:])
	received, whole = h.held(), true
	for exists := err == nil; exists; n++ {
		exists = false
		for event := range v.rows("SHOW RELAYLOG EVENTS IN ?", fmt.Sprintf("%s%06d", from[:dot], n)) {
			if exists = true; event["Event_type"] != "Gtid" {
				continue
			}
			open := len(stretches) > 0 && !stretches[len(stretches)-1].ends
			switch g := parse(event["Info"])[0]; {
			case !received.has(g):
				if !open {
					stretches = append(stretches, stretch{file: event["Log_name"], place: event["Pos"]})
				}
				whole = whole && (g.number == received[g.domain].number+1 || g.domain == tokenDomain)
				stretches[len(stretches)-1].last, received[g.domain] = g, g
			case open && g.domain != asideDomain:
				stretches[len(stretches)-1].ends = true
				whole = whole && g.number <= lastOf(h.logged, g.domain).number // Strict mode goes by the binary log.
			}
		}
		v.forgive(errUnreadableLog) // Its last event is torn, or it is the one after the last.
	}
	return stretches, received, whole
}
