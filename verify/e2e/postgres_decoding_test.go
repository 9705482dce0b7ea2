//go:build linux && acceptance

package e2e

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestAcceptancePostgresDecodesNoCommitThatIsWaiting(t *testing.T) {
	d := newCluster(t).founded().newDatabase("pg", 101, "TENURE_TTL=15s") // It gives way after three.
	d.appendSettings("wal_level = logical")
	d.startAll()
	primary := d.settled()
	d.run(primary, "select pg_create_logical_replication_slot('streamed', 'test_decoding')", "select pg_create_logical_replication_slot('polled', 'test_decoding')")
	var told atomic.Int32
	consume := func(options, query string) {
		raw := must(must(primary.dial(t.Context(), options)).PgConn().Hijack())
		t.Cleanup(func() { raw.Conn.Close() })
		raw.Frontend.Send(&pgproto3.Query{String: query})
		check(t, raw.Frontend.Flush())
		go func() {
			for message, err := raw.Frontend.Receive(); err == nil; message, err = raw.Frontend.Receive() {
				if strings.Contains(string(must(message.Encode(nil))), "id[bigint]:-1") {
					told.Add(1)
				}
			}
		}()
	}
	consume("&replication=database&application_name=consumer", "START_REPLICATION SLOT streamed LOGICAL 0/0")
	eventually(t, "the consumer to stream", func() bool {
		return len(primary.column("select pid from pg_stat_replication where application_name = 'consumer' and state = 'streaming'")) == 1
	})
	for _, n := range d.others(primary) {
		d.crash(n)
	}
	session := must(primary.connectApplication(t.Context()))
	defer session.Close(t.Context())
	send(session, insertOnce)
	eventually(t, "the commit to wait", func() bool {
		return slices.Contains(primary.column(fmt.Sprintf(waitingFor, "SyncRep")), int64(session.PgConn().PID()))
	})
	consume("", "select data from pg_logical_slot_get_changes('polled', null, null)")
	time.Sleep(time.Second) // Long enough for them to be told, if they were going to be.
	equal(t, told.Load(), int32(0))
	d.start(d.others(primary)[0])
	eventually(t, "both consumers to be told", func() bool { return told.Load() == 2 })
}
