//go:build linux

package e2e

import (
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
)

func (c *cluster) init(addresses ...string) *process {
	return c.tenure(append([]string{"cluster", "init", "--json"}, addresses...)...)
}

// reserve does what an init that is then interrupted would, to the first n servers.
func (c *cluster) reserve(n int) *pb.Configuration {
	config := &pb.Configuration{ClusterId: "interrupted", Number: 1}
	for _, m := range c.servers {
		voter := m.describe().Server
		voter.Role = pb.Voter
		config.Servers = append(config.Servers, voter)
	}
	for _, m := range c.servers[:n] {
		_, err := m.direct().Reserve(c.t.Context(), &pb.ReserveRequest{Configuration: config})
		check(c.t, err)
	}
	return config
}

func TestInitRefusesWhatIsNotANewCluster(t *testing.T) {
	c := newCluster(t)
	at := addresses(c.spares(5))
	c.tenure("cluster", "status", "--timeout=1s").fails(`s1 .* spare`, "tenure cluster init")

	c.init(at[0], at[1]).fails("3 to 7")
	c.init(at[0], at[1], at[0]).fails("the same server")
	c.tenure("cluster", "init", "--timeout=1s", at[0], at[1], c.subnet+"99:1").fails(`99:1 does not answer`)

	// None of those reserved anybody, and a repeat finds the same cluster.
	id := result(c.init(at[2], at[3], at[4]), &pb.StatusResponse{}).ClusterId
	equal(t, result(c.init(at[4], at[2], at[3]), &pb.StatusResponse{}).ClusterId, id)
	c.init(at[0], at[1], at[2]).fails("already belongs to cluster " + id)
	equal(t, c.servers[0].describe().Configuration, (*pb.Configuration)(nil))
}

func TestInitReservesNobodyIfAFoundersRaftAddressIsWrong(t *testing.T) {
	c := newCluster(t)
	c.env = []string{"TENURE_RAFT_ADVERTISE=" + c.subnet + "99:1"}
	wrong := c.spares(1)[0]
	c.env = nil
	c.spares(2)
	c.init(addresses(c.servers)...).fails("s1 does not answer at .*99:1.*correct its --raft-advertise")
	wrong.kill()
	wrong.start()
	c.init(addresses(c.servers)...).succeeds()
}

func TestAnInterruptedInitIsCompleted(t *testing.T) {
	c := newCluster(t)
	at := addresses(c.spares(3))
	c.reserve(1)
	c.servers[0].kill() // The reservation is on its disk.
	c.servers[0].start()
	equal(t, result(c.init(at...), &pb.StatusResponse{}).ClusterId, "interrupted")
	c.settles(c.servers...)
}

func TestInitNeverRevivesAWipedServersId(t *testing.T) {
	c := newCluster(t)
	at := addresses(c.spares(3))
	old := c.reserve(3).Servers[2].Id
	c.servers[2].wipe()
	c.init(at...).succeeds()
	c.settles(c.servers...)
	if c.servers[2].describe().Server.Id == old {
		t.Fatal("the wiped server has its old id")
	}

	// With a majority wiped, it is not for init to start again.
	other := anotherCluster(t)
	at = addresses(other.spares(3))
	other.reserve(3)
	other.servers[1].wipe()
	other.servers[2].wipe()
	other.init(at...).fails("only 1 of the 3 founders")
}

func TestServeSaysWhyItCannotStart(t *testing.T) {
	c := newCluster(t)
	running := c.spares(1)[0]
	free := &member{host: c.subnet + "2"}
	serve := func(args ...string) *process {
		return launch(t, nil, append([]string{"serve", "--name=s2", "--data-dir", t.TempDir(), "--listen", free.address()}, args...)...)
	}

	serve("--data-dir", running.dir).fails("in use")
	for _, address := range []string{free.address(), free.raftAddress(), free.httpAddress()} {
		taken := must(net.Listen("tcp", address))
		serve().fails(regexp.QuoteMeta(address), "in use")
		taken.Close()
	}
	cluttered := t.TempDir()
	check(t, os.WriteFile(filepath.Join(cluttered, "file"), nil, 0o600))
	serve("--data-dir", filepath.Join(cluttered, "file")).fails("not a directory")
	serve("--name", "two words").fails("has a space")
	serve("--listen", "7400").fails("--listen", "is not host:port")
	serve("--listen", "").fails("--listen is empty", "HOST:PORT")
	serve("--zone", "\x1b[2J").fails("unprintable")
	serve("--listen", ":17400").fails("not a loopback address", "--certs", "--insecure")
	serve("--raft-listen", "0.0.0.0:17401").fails("not a loopback address")
	serve("--http-listen", "0.0.0.0:17402").fails("not a loopback address")
	serve("--certs", t.TempDir()).fails("ca.crt")
	launch(t, nil, "serve").fails("--name", "--data-dir")
	running.describe()
}

// A directory that is started at the address of another cluster's voter keeps to its own cluster.
func TestAnotherClustersDirectoryIsLeftAlone(t *testing.T) {
	c, other := newCluster(t).founded(), anotherCluster(t).founded()
	_, lease := c.holder("n", 10*time.Second)
	foreign, host := other.servers[0], c.servers[0]
	before := foreign.describe()
	foreign.kill()
	host.kill()
	host.dir = foreign.dir
	host.start()

	c.tenure("cluster", "reshape", host.address(), c.servers[1].address(), c.servers[2].address()).fails("another cluster")
	stillHeld(t, lease)
	after := host.describe()
	equal(t, []any{after.Server.Id, after.Configuration.ClusterId}, []any{before.Server.Id, before.Configuration.ClusterId})
}

func TestDev(t *testing.T) {
	t.Parallel()
	if taken, err := net.Listen("tcp", "127.0.0.1:7411"); err == nil { // Or else somebody has it already.
		defer taken.Close()
	}
	tmp := t.TempDir()
	dev := launch(t, []string{"TMPDIR=" + tmp, "TENURE_CERTS=/meant/for/production"}, "dev")
	dev.prints("Ctrl-C")
	said := dev.stdout.String()
	matches(t, said, `orders/1 +db1 +\d+`, `orders/8 +db4 +\d+`, `status page is at http://127.0.0.1:\d+/`)

	dev.signal(syscall.SIGHUP)
	dev.prints("reloading at SIGHUP")

	// What it suggests works.
	env := []string{regexp.MustCompile(`TENURE_SERVERS=\S+`).FindString(said)}
	launch(t, env, "lease", "move", "orders/1", "db2").succeeds(`orders/1 +db2`)
	launch(t, env, "node", "drain", "db3").succeeds("holds no shard")
	launch(t, env, "meta", "get", "orders/4", "primary").succeeds("^db4\n$")
	var status struct{ Servers []struct{ Address string } }
	check(t, json.Unmarshal([]byte(launch(t, env, "cluster", "status", "--json").succeeds().stdout.String()), &status))

	dev.signal(syscall.SIGINT)
	dev.succeeds()
	equal(t, len(must(os.ReadDir(tmp))), 0)
	for _, s := range status.Servers {
		if conn, err := net.Dial("tcp", s.Address); err == nil {
			conn.Close()
			t.Errorf("a server still listens at %s", s.Address)
		}
	}
}

// The volumes of two servers are not mounted, and the third has the only copy. An operator who founded a cluster on
// fresh directories now would be told that all is well.
func TestNoCommandAdvisesInitWhileAServerMayHaveTheData(t *testing.T) {
	c := newCluster(t).founded()
	for _, m := range c.servers {
		m.kill()
	}
	for _, m := range c.servers[1:] {
		m.wipe()
	}
	silent := func(args ...string) *process {
		p := c.tenure(append(args, "--timeout=1s")...)
		if p.fails(); strings.Contains(p.stderr.String(), "cluster init") {
			t.Errorf("%v advises init:\n%s", p, &p.stderr)
		}
		return p
	}
	silent("cluster", "status")
	silent("lease", "list")
	c.servers[0].start()
	silent("cluster", "status").fails("There is a cluster already", "tenure recover")
}
