//go:build linux && acceptance

package e2e

import (
	"fmt"
	"hash/crc32"
	"net"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/verify/known"
)

// resume leaves a primary as if it had been resumed from an image of its memory. It is frozen, a copy of it commits rows with the standbys
// on the same timeline, and it is thawed. The standbys do not find it again until reconnect is called. The mark is of those rows.
func (d *database) resume(primary *postgres, standbys ...*postgres) (mark func(), reconnect func()) {
	host, port, _ := net.SplitHostPort(primary.address)
	const otherPort = "25432"
	future := &postgres{name: "future", address: net.JoinHostPort(host, otherPort)}
	redirect := func(from, to string) {
		for _, n := range standbys {
			d.shell(n, fmt.Sprintf("sed -i s/port=%s/port=%s/ role.conf", from, to))
			n.column("select pg_reload_conf()::int") // It may be down.
		}
	}
	d.freezeAllButTheParent(primary)
	signalAll := func(s syscall.Signal) {
		for pid := range descendants(primary.cmd.Process.Pid) {
			syscall.Kill(pid, s) // It may have ended.
		}
		primary.signal(s)
	}
	signalAll(syscall.SIGSTOP)
	d.shell(primary, "cp -a . ../future; rm ../future/data/postmaster.*")
	server := exec.Command("setpriv", "--reuid=postgres", postgresBin+"/postgres", "-D", d.path(future, "data"), "-h", host, "-p", otherPort,
		fmt.Sprintf("--synchronous_standby_names=ANY %d (*)", len(standbys)))
	future.process = start(d.t, server)
	d.t.Cleanup(func() { d.crash(future) })
	for _, n := range standbys {
		n.freeze() // Or it would mend its role.
	}
	redirect(port, otherPort)
	d.commit(future)
	d.run(future, "select pg_logical_emit_message(true, 'ballast', repeat('x', 1 << 20))")
	d.commit(future)
	mark = d.marker(primary, future)
	future.signal(syscall.SIGQUIT)
	future.exitCode()
	signalAll(syscall.SIGCONT)
	return mark, func() {
		redirect(otherPort, port)
		for _, n := range standbys {
			n.thaw()
		}
	}
}

// marker returns what marks a server's WAL so far, in the primary's name.
func (d *database) marker(primary, server *postgres) func() {
	ctx := d.t.Context()
	conn := must(server.connect(ctx))
	defer conn.Close(ctx)
	var end int64
	var tail []byte
	check(d.t, conn.QueryRow(ctx, "select (pg_current_wal_flush_lsn() - '0/0')::bigint").Scan(&end))
	check(d.t, conn.QueryRow(ctx, `select pg_read_binary_file('pg_wal/' || file_name, page, file_offset - page)
		from pg_walfile_name_offset('0/0'::pg_lsn + $1::bigint), greatest(0, (file_offset / 8192 - 1) * 8192) page`, end).Scan(&tail))
	operator := d.operator()
	token := must(operator.Leases.Get(ctx, &pb.GetLeaseRequest{Shard: "postgres"})).Token
	node := must(pb.NewNodeServiceClient(operator.Conn).List(ctx, &pb.ListNodesRequest{Prefix: primary.name})).Nodes[0]
	value := fmt.Appendf(nil, `{"reign": %d, "end": %d, "sum": %d}`, token, end, crc32.Checksum(tail, crc32.MakeTable(crc32.Castagnoli)))
	return func() {
		must(pb.NewMetaServiceClient(operator.Conn).Put(ctx, &pb.PutRequest{Shard: "postgres", Token: token, Node: node.Name, Incarnation: node.Incarnation, Key: "committed", Value: value}))
	}
}

// branchOff has a primary write a row that no standby gets, and that many bytes of WAL.
func (d *database) branchOff(primary *postgres, bytes int) {
	d.run(primary, "set synchronous_commit = local", "insert into writes values (-1)", fmt.Sprintf("select pg_logical_emit_message(true, 'ballast', repeat('y', %d))", bytes))
}

// The ttl is longer than the test's patience, so nothing ends the reign but the fork.
func TestAcceptancePostgresFollowsNoPrimaryThatHasLostWAL(t *testing.T) {
	for name, test := range map[string]struct {
		bytes int
		dies  bool
	}{
		"its branch is the shorter":               {0, false},
		"its branch is the longer":                {2 << 20, false},
		"it dies unnoticed with a shorter branch": {0, true},
		"it dies unnoticed with a longer branch":  {2 << 20, true},
	} {
		t.Run(name, func(t *testing.T) {
			d, primary := idle(t, "TENURE_TTL=60s")
			_, reconnect := d.resume(primary, d.others(primary)...)
			d.branchOff(primary, test.bytes)
			if test.dies {
				check(t, syscall.Kill(int(primary.column(postmasterID)[0]), syscall.SIGKILL))
			}
			reconnect()
			d.commit(d.nodes...)
			d.allAgree()
		})
	}
}

// The standby that could tell is away, and the other follows the new branch in good faith. Those two must not go on by themselves.
func TestAcceptancePostgresEndsAReignThatLacksItsMark(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=60s")
	ahead, behind := d.others(primary)[0], d.others(primary)[1]
	d.crash(behind)
	mark, reconnect := d.resume(primary, ahead)
	mark()
	d.crash(ahead)
	reconnect()
	d.start(behind)
	primary.prints("the primary lacks WAL that it once had")
	eventually(t, "the two to give up, or to choose a primary", func() bool {
		return behind.leads() || strings.Contains(primary.stderr.String()+behind.stderr.String(), "these two lack rows that were committed")
	})
	d.start(ahead)
	d.commit(d.nodes...)
	d.allAgree()
}

// Two nodes have the new branch, and it is the longer.
func TestAcceptancePostgresPromotesTheBranchThatHasTheMark(t *testing.T) {
	d, primary := idle(t, "TENURE_TTL=60s")
	marked, misled := d.others(primary)[0], d.others(primary)[1]
	d.crash(misled)
	mark, reconnect := d.resume(primary, marked)
	d.crash(marked)
	reconnect()
	monitor := d.dir + "/tenure-postgres monitor"
	primary.signalBelow(syscall.SIGSTOP, monitor) // So that it is slow to notice.
	mark()
	d.branchOff(primary, 2<<20)
	d.start(misled)
	eventually(t, "the new branch to reach "+misled.name, misled.showsOnce)
	primary.signalBelow(syscall.SIGCONT, monitor)
	d.start(marked)
	d.commit(d.nodes...)
	d.allAgree()
}

// Neither a standby nor the mark has told on it yet.
func TestAcceptancePostgresAnswersNoStaleReadWhenItIsResumed(t *testing.T) {
	bug := known.SometimesAssumption(t, "pg-resumed-memory-image")
	d, primary := idle(t, "TENURE_TTL=60s")
	session := must(primary.connectApplication(t.Context()))
	defer session.PgConn().Conn().Close()
	_, reconnect := d.resume(primary, d.others(primary)...)
	if d.readsStale(session, func() {}) {
		bug.Errorf("the resumed primary has answered without a row that was committed")
	}
	reconnect()
	d.commit(d.nodes...)
	d.allAgree()
}
