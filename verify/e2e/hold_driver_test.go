//go:build linux && acceptance

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

// These try what tenure hold does around any driver. Redis is the one that starts soonest.

const password = "pass/word-of-the-test"

// A driven is a Redis under tenure hold. Its number gives it an address.
type driven struct {
	*process
	pair           pair
	number         int
	name, database string
	server         *process
}

func (d *driven) host() string { return fmt.Sprint(d.pair.subnet, 100+d.number) }

func (p pair) driven(number int, settings string) *driven {
	d := p.undriven(number)
	d.configure(settings)
	d.startHold().prints("standing")
	return d
}

// undriven has its server, and no tenure hold yet.
func (p pair) undriven(number int) *driven {
	d := &driven{pair: p, number: number, name: fmt.Sprint("db-", number)}
	check(p.t, os.Mkdir(p.path(d.name), 0o700))
	p.write("password", password+"\n")
	d.startServer()
	d.database = "redis://" + d.host() + ":16379?password-file=password"
	return d
}

func (d *driven) startHold() *process {
	p := d.pair
	script := `tenure=$1; shift 7; exec "$tenure" hold "$@"` // The times are left to their defaults.
	d.process = p.hold(script, d.name, "--node", d.name, "--ttl=10s", "--no-quorum", "--address", d.host(), "--shards-file", d.name+"/shards", "--health-listen", p.healthAddress(d.number))
	return d.process
}

func (d *driven) configure(settings string) {
	d.pair.write(d.name+"/shards", "orders database="+d.database+" "+settings)
}

func (d *driven) startServer() {
	d.pair.write(d.name+"/conf", "replicaof 127.0.0.1 0\nappendonly yes\nappendfsync always\nrepl-diskless-sync-delay 0\nrequirepass "+password)
	cmd := exec.Command("redis-server", "./conf", "--bind", d.host(), "--port", "16379", "--unixsocket", "socket")
	cmd.Dir = d.pair.path(d.name)
	d.server = start(d.pair.t, cmd)
	d.server.prints("Ready to accept")
}

func (p pair) redisSays(host, port, want string, command ...string) {
	p.t.Helper()
	eventually(p.t, fmt.Sprint(command, " to give ", want), func() bool {
		cmd := exec.CommandContext(within(p.t, patience), "redis-cli", append([]string{"-h", host, "-p", port}, command...)...)
		cmd.Env = []string{"REDISCLI_AUTH=" + password}
		printed, _ := cmd.Output() // It is tried again.
		return strings.Contains(string(printed), want)
	})
}

func TestAcceptanceADriversLeaderDoesNotOutliveItsLease(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]fault{"hold is killed": killed, "hold is frozen": frozen, "both are killed": killedWithWatchdog, "both are frozen": frozenWithWatchdog} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			a := p.driven(1, "")
			a.prints("msg=leading")
			b := p.driven(2, "")
			b.prints("msg=following")
			fault(p, a.process)
			b.prints("msg=leading")
			if command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", a.server.cmd.Process.Pid)); len(command) > 0 { // A zombie's is empty.
				t.Error("both databases lead")
			}
		})
	}
}

func TestAcceptanceADriversStandbyIsNeverKilled(t *testing.T) {
	p := newPair(t)
	a := p.driven(1, "")
	a.prints("msg=leading")
	b := p.driven(2, "")
	p.answers(2, "/replica/orders", 200)
	b.server.freeze()
	p.answers(2, "/replica/orders", 503)
	terminated(p, a.process)
	b.prints("declining|cannot be demoted|demote hook failed")
	b.server.thaw()
	b.prints("msg=leading")
	if !a.server.Running() {
		t.Error("a database was killed in a planned handover")
	}
}

func TestAcceptanceAStandbyThatStopsFollowingIsNoticedThoughNobodyAsks(t *testing.T) {
	p := newPair(t)
	p.driven(1, "").prints("msg=leading")
	b := p.driven(2, "")
	b.prints("msg=following")
	p.redisSays(b.host(), "16379", "OK", "REPLICAOF", "127.0.0.1", "0")
	p.redisSays(b.host(), "16379", "master_link_status:up", "INFO", "replication")
}

func TestAcceptanceADriversQuorumIsKeptInStep(t *testing.T) {
	p := newPair(t)
	const first = "copies=2 members=db-1,db-2"
	a := p.driven(1, first)
	a.prints("msg=leading")
	b := p.driven(2, first)
	a.prints(`the quorum is set.*\[db-1 db-2\]`)
	p.redisSays(a.host(), "16379", "\n1", "CONFIG", "GET", "min-replicas-to-write")
	p.tenure("lease", "quorum", "orders", "--copies=1").fails("in the shards file") // The database would not hear of it.
	change := func(settings, logged string) {
		a.configure(settings)
		a.signal(syscall.SIGHUP)
		a.prints(logged)
	}
	terminated(p, b.process)
	b.succeeds()
	c := p.driven(3, "")
	c.prints("must be among the holder's members")
	change("copies=2 members=db-1,db-3", `the quorum is set.*\[db-1 db-3\]`)
	c.prints("msg=following")
	p.redisSays(b.host(), "16379", "master_link_status:down", "INFO", "replication") // Its server still runs, and is no longer let in.
	p.redisSays(a.host(), "16379", "connected_slaves:1", "INFO", "replication")
	change("", "the quorum is set.* copies=0")
	p.redisSays(a.host(), "16379", "\n0", "CONFIG", "GET", "min-replicas-to-write")
	neverPrinted(t, a.process, "stepping down")
	neverPrinted(t, a.process, "word-of-the-test")
}

func TestAcceptanceAShardIsNotRenamedByMistake(t *testing.T) {
	p := newPair(t)
	a := p.driven(1, "")
	a.prints("msg=leading")
	b := p.driven(2, "")
	b.prints("msg=following")
	p.write("db-2/shards", "oders database="+b.database)
	b.signal(syscall.SIGHUP)
	b.prints("keeping the shards in use.*another shard, orders")
	terminated(p, b.process)
	b.succeeds()
	b.startHold().fails("another shard, orders")

	// A server that is down at the start is found out later. It is killed once its copy is on its disk.
	p.redisSays(b.host(), "16379", "aof_rewrite_in_progress:0\r\naof_rewrite_scheduled:0", "INFO", "persistence")
	b.server.kill()
	b.startHold().prints("standing")
	b.startServer()
	b.prints("neither leads nor follows.*another shard, orders")
	neverPrinted(t, b.process, "msg=leading")

	for _, d := range []*driven{b, a} {
		terminated(p, d.process)
		d.succeeds()
		p.write(d.name+"/shards", "sales database="+d.database+"&renamed-from=orders")
	}
	a.startHold().prints("msg=leading shard=sales")
	b.startHold().prints("msg=following shard=sales")
	p.redisSays(b.host(), "16379", `shard "sales"`, "FUNCTION", "LIST", "WITHCODE")
}

func TestAcceptanceOneServerIsNotTwoShardsByItsSocketAndItsPort(t *testing.T) {
	p := newPair(t)
	a := p.undriven(1)
	a.configure("\ncarts database=redis:///proc/self/cwd/db-1/socket?password-file=password")
	a.startHold().fails("orders and carts have one server")
}

func TestAcceptanceABadSettingIsRefusedBeforeAPrimaryInUseIsDemoted(t *testing.T) {
	p := newPair(t)
	a := p.undriven(1)
	p.redisSays(a.host(), "16379", "OK", "REPLICAOF", "NO", "ONE")
	p.redisSays(a.host(), "16379", "OK", "CONFIG", "SET", "appendfsync", "everysec")
	a.configure("copies=2 members=db-1,db-2")
	a.startHold().fails("appendfsync always")
	p.redisSays(a.host(), "16379", "OK", "SET", "key", "value")
}

func TestAcceptanceHAProxySendsWritesToThePrimaryAndReadsToStandbys(t *testing.T) {
	p := newPair(t)
	a := p.driven(1, "")
	a.prints("msg=leading")
	b := p.driven(2, "")
	proxy := p.subnet + "200"
	ours := strings.NewReplacer("127.0.0.1", proxy, "db-1.internal", a.host(), "db-2.internal", b.host(), "db-3.internal", p.subnet+"103", "8008", "18008", "6379", "16379")
	p.write("haproxy.cfg", ours.Replace(string(must(os.ReadFile(root+"/deploy/haproxy.cfg")))))
	start(t, exec.Command("/usr/sbin/haproxy", "-db", "-f", p.path("haproxy.cfg")))
	reaches := func(port string, d *driven) { p.redisSays(proxy, port, d.name, "CONFIG", "GET", "dir") }
	reaches("7000", a)
	reaches("7001", b)
	a.server.kill()
	reaches("7000", b)
	a.startServer()
	reaches("7001", a)
}
