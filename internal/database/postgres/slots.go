package postgres

import (
	"context"
	"crypto/rand"
	"fmt"
	"hash/fnv"
	"strings"
	"time"

	"tenure/internal/core/timing"
)

// A primary counts any connection that has a member's name, and a server goes on connecting though its machine has been replaced, or though
// it is only a copy. So each link has a replication slot of its own, which takes one connection. Only tenure hold can make another.

const slotPrefix = "tenure_link_"

func slotsOf(node string) string {
	sum := fnv.New64a()
	sum.Write([]byte(node))
	return fmt.Sprintf("%s%016x_", slotPrefix, sum.Sum64())
}

// evict ends every link that has the node's name, for good if it has a slot.
func (p *primary) evict(ctx context.Context, node string) error {
	return until(ctx, func() (bool, error) {
		var left int
		err := p.conn.QueryRow(ctx, `select (select count(pg_terminate_backend(pid)) from pg_stat_replication where application_name = $1
			and pid in (select active_pid from pg_replication_slots where starts_with(slot_name, $2)))
			+ (select count(case when not active then pg_drop_replication_slot(slot_name)::text else '' end) from pg_replication_slots where starts_with(slot_name, $2))`,
			node, slotsOf(node)).Scan(&left)
		if isSlotRace(err) {
			return false, nil
		}
		return left == 0, err
	})
}

// isSlotRace reports whether a slot has come into use, or gone, since it was listed.
func isSlotRace(err error) bool { return sqlState(err) == "55006" || sqlState(err) == "42704" }

// newSlot returns no name if the primary has no room for one, since the standby is needed all the same.
func (p *primary) newSlot(ctx context.Context, node string) (string, error) {
	name := slotsOf(node) + strings.ToLower(rand.Text())
	_, err := p.conn.Exec(ctx, "select pg_create_physical_replication_slot($1)", name)
	if sqlState(err) == "53400" || sqlState(err) == "55000" {
		return "", nil
	}
	return name, err
}

// dropIdleSlots keeps a standby that is down from filling the primary's disk. It needs d.changing.
func (d *driver) dropIdleSlots(ctx context.Context) error {
	var idle []string
	err := d.pool.QueryRow(ctx, "select array(select slot_name::text from pg_replication_slots where starts_with(slot_name, $1) and not active)", slotPrefix).Scan(&idle)
	before := d.idleSince
	d.idleSince = map[string]time.Time{}
	for _, slot := range idle {
		since, found := before[slot]
		if !found {
			since = time.Now()
		}
		if d.idleSince[slot] = since; time.Since(since) > timing.ReplicaWait && err == nil {
			if _, err = d.pool.Exec(ctx, "select pg_drop_replication_slot($1)", slot); isSlotRace(err) {
				err = nil
			}
		}
	}
	return err
}
