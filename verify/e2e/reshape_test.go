//go:build linux

package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

func (c *cluster) reshape(voters []string, flags ...string) *process {
	return c.tenure(append(append([]string{"cluster", "reshape"}, voters...), flags...)...)
}

// The command and the publisher know only the old servers, whose leader dies while the new catch up.
func TestEveryServerIsReplacedWhileALeaseIsHeld(t *testing.T) {
	c := newCluster(t).secured().founded()
	c.settles(c.servers...)
	old := c.servers
	_, lease := c.holder("n", 10*time.Second)
	verify := c.keepWriting(lease)
	list, hosts, hook := filepath.Join(c.dir, "list"), filepath.Join(c.dir, "hosts"), filepath.Join(c.dir, "hook")
	publisher := c.tenure("cluster", "publish", "--file", list, "--hosts-file", hosts, "--on-change", "echo $TENURE_SERVERS >"+hook)
	publisher.prints("published configuration 1")

	leader, _ := c.roles()
	fresh := c.spares(3)
	reshape := c.reshape(addresses(fresh), "--servers", leader.address())
	reshape.prints(`catching up\n  s\d: `)
	leader.kill()
	reshape.succeeds("the voters are s4 s5 s6", "switch off now: s1 s2 s3")
	for _, m := range old {
		m.kill()
	}
	verify()
	c.settles(fresh...)
	c.tenure("cluster", "history").succeeds(`done +(operator )?ann +s1 s2 s3 -> s4 s5 s6`)

	publisher.prints(`published configuration \d+: ` + strings.Join(addresses(fresh), " ") + "\n")
	equal(t, must(client.File(list).Addresses(t.Context())), addresses(fresh))
	equal(t, string(must(os.ReadFile(hosts))), fmt.Sprintf("%[1]s4 tenure.internal\n%[1]s5 tenure.internal\n%[1]s6 tenure.internal\n", c.subnet))
	equal(t, string(must(os.ReadFile(hook))), strings.Join(addresses(fresh), ",")+"\n")
}

func TestShorthandsCanBeRepeated(t *testing.T) {
	c := newCluster(t).steady().founded()
	c.spares(3)
	s := c.servers
	for _, step := range []struct {
		args   []string
		voters string
	}{
		{[]string{"add", s[3].address(), s[4].address()}, "s1 s2 s3 s4 s5"},
		{[]string{"replace", "s1", s[5].address()}, "s2 s3 s4 s5 s6"},
		{[]string{"remove", "s2", s[2].address()}, "s4 s5 s6"},
	} {
		args := append([]string{"cluster"}, step.args...)
		c.tenure(append(args, "--no-wait")...).succeeds("has begun")
		c.tenure(args...).succeeds("voters (already )?are " + step.voters + "\n")
		c.tenure(args...).succeeds("voters already are " + step.voters + "\n")
	}
	equal(t, len(result(c.tenure("cluster", "history", "--json"), &pb.HistoryResponse{}).Changes), 3)

	// A removed server that still runs points the way, and cannot simply be added again.
	eventually(t, "s1 to retire", func() bool { return s[0].describe().Stage == pb.Description_RETIRED })
	c.tenure("cluster", "status", "--servers", s[0].address()).succeeds(`led by s[456]`)
	c.tenure("cluster", "add", s[0].address()).fails("empty directory")
}

func TestABadReshapeChangesNothing(t *testing.T) {
	c, other := newCluster(t).steady().founded(), anotherCluster(t).founded()
	c.settles(c.servers...)
	c.spares(1)
	at := addresses(c.servers)
	alias := "[::ffff:" + c.servers[3].host + "]:17400"

	c.reshape(at[:2]).fails("3 to 7")
	c.reshape(append(at[:4:4], "a:1", "b:1", "c:1", "d:1")).fails("3 to 7")
	c.reshape([]string{at[0], at[1], at[1]}).fails("named twice")
	c.reshape([]string{at[0], at[3], alias}).fails("named twice")
	c.reshape([]string{at[0], at[1], c.subnet + "99:1"}).fails("no server answers at " + c.subnet + "99:1")
	c.reshape([]string{at[0], at[1], "no port"}).fails("no port")
	c.reshape([]string{at[0], at[1], other.servers[0].address()}).fails("another cluster")
	c.reshape(at[1:], "--if-config=7").fails("CONFLICT")
	c.tenure("cluster", "replace", "s1", at[3], "--if-config=7").fails("CONFLICT")
	c.tenure("cluster", "remove", "s1").fails("3 to 7")
	c.tenure("cluster", "remove", "s9").fails("no voter is named s9")
	c.tenure("cluster", "cancel").fails("no change")
	c.tenure("cluster", "transfer", "s4").fails("s4")

	dry := c.reshape(at, "--dry-run").succeeds("would change s1 s2 s3 -> s1 s2 s3 s4", `before +1 +zone-s`, `during +1`, `after +1`)
	matches(t, dry.stderr.String(), "warning: 4 voters")
	equal(t, c.status().Config, uint64(1))
	equal(t, c.servers[3].describe().Stage, pb.Description_SPARE)
}

// Raft's own traffic would not notice, and once the old servers had retired no node could reach the cluster.
func TestAServerMustAnswerAtTheAddressThatNodesAreTold(t *testing.T) {
	c := newCluster(t).steady()
	at := addresses(c.spares(3))
	c.env = append(c.env, "TENURE_ADVERTISE="+c.subnet+"4:17500")
	astray := c.spares(1)[0].address()
	c.tenure("cluster", "init", "--timeout=2s", at[0], at[1], astray).fails("s4 answers at .* but not at .*:17500")
	c.init(at...).succeeds()
	c.tenure("cluster", "replace", "s1", astray).fails("s4 answers at .* but not at .*:17500")

	moved := c.servers[2]
	moved.kill()
	c.env = nil
	moved.host = c.subnet + "33"
	moved.start()
	c.tenure("cluster", "replace", "s3", moved.address()).fails("but is a member at " + at[2])
	equal(t, c.status().Config, uint64(1))
}

// `tenure dev` prints two lines that start a server and name it at once.
func TestReplaceWaitsForANewcomerThatIsStarting(t *testing.T) {
	c := newCluster(t).steady().founded()
	c.settles(c.servers...)
	front := must(net.Listen("tcp", c.subnet+"4:17500"))
	defer front.Close()
	c.env = append(c.env, "TENURE_ADVERTISE="+front.Addr().String())
	newcomer := c.spares(1)[0]
	go func() { // It is as if the newcomer began to listen a second after it was first wanted.
		listening := sync.OnceValue(func() time.Time { return time.Now().Add(time.Second) })
		for caller, err := front.Accept(); err == nil; caller, err = front.Accept() {
			if time.Now().Before(listening()) {
				caller.Close()
			} else if server, err := net.Dial("tcp", newcomer.address()); err == nil {
				go func() { io.Copy(server, caller); server.Close() }()
				go func() { io.Copy(caller, server); caller.Close() }()
			}
		}
	}()
	c.tenure("cluster", "replace", "s1", front.Addr().String(), "--dry-run").succeeds("would change s1 s2 s3 -> s2 s3 s4")
}

// A stranger is a spare of another release.
type stranger struct {
	pb.UnimplementedClusterServiceServer
}

func (stranger) Describe(context.Context, *pb.DescribeRequest) (*pb.Description, error) {
	return &pb.Description{Server: &pb.Server{Id: 7, Name: "old", Address: ":17400"}, Stage: pb.Description_SPARE, Version: "4"}, nil
}

func TestANewcomerOfAnotherFormatIsRefused(t *testing.T) {
	c := newCluster(t).founded()
	address := c.subnet + "99:17400"
	old := grpc.NewServer()
	pb.RegisterClusterServiceServer(old, stranger{})
	go old.Serve(must(net.Listen("tcp", address)))
	defer old.Stop()
	c.tenure("cluster", "replace", "s1", address, "--dry-run").fails("knows versions before 8, and the cluster is at version")
}

func TestATargetWithoutALiveMajorityIsRefused(t *testing.T) {
	c := newCluster(t)
	c.init(addresses(c.spares(5))...).succeeds()
	c.settles(c.servers...)
	leader, others := c.roles()
	others[0].kill()
	others[1].kill()
	eventually(t, "the leader to miss them", func() bool { return c.status().Tolerates == 0 })
	c.reshape([]string{leader.address(), others[0].address(), others[1].address()}).fails("no majority")
	equal(t, c.status().Config, uint64(1))
}

func TestACancelThatFindsNothingStopsAReshapeThatIsOnItsWay(t *testing.T) {
	c := newCluster(t).founded()
	c.settles(c.servers...)
	c.spares(1)
	before := c.status()
	c.tenure("cluster", "cancel").fails("no change")
	late := object{"voters": addresses(c.servers), "if_config": before.Config, "if_none_since": before.Revision}
	curl{t: t}.ask(c, "cluster/reshape", late).refused(409, "TOO_OLD")
}

func TestAChangeInFlightExcludesOthersUntilItIsCancelled(t *testing.T) {
	c := newCluster(t).steady()
	c.env = append(c.env, lingerFor+"=1m")
	c.founded()
	spares := c.spares(2)
	waiting := c.tenure("cluster", "replace", "s1", spares[0].address())
	waiting.prints("catching up")

	c.tenure("cluster", "status").succeeds(`change 2, s1 s2 s3 -> s2 s3 s4: catching up`, `s4 .* learner`)
	c.tenure("cluster", "replace", "s2", spares[1].address()).fails("CHANGE_IN_FLIGHT", "cancel")
	curl{t: t}.ask(c, "cluster/reshape", object{"voters": addresses(c.servers)}).refused(409, "CHANGE_IN_FLIGHT")

	c.tenure("cluster", "cancel").succeeds("cancelled change 2")
	waiting.fails("change 2 was cancelled")
	c.settles(c.servers[:3]...)
	eventually(t, "the learner to be a spare again", func() bool { return spares[0].describe().Stage == pb.Description_SPARE })
}

// The old servers are switched off the instant that the command returns.
func TestAReshapeOutlivesItsLeaderPastThePointOfNoReturn(t *testing.T) {
	t.Parallel()
	for phase := pb.Change_JOINT; phase <= pb.Change_LEAVING; phase++ {
		t.Run(phase.String(), func(t *testing.T) {
			c := newCluster(t)
			c.env = []string{lingerFor + "=500ms"}
			c.founded()
			c.settles(c.servers...)
			_, lease := c.holder("n", 10*time.Second)
			verify := c.keepWriting(lease)
			fresh := c.spares(3)
			reshape := c.reshape(addresses(fresh), "--servers", c.servers[0].address())

			eventually(t, "the phase", func() bool {
				status := c.status()
				return status.Change.GetPhase() >= phase || status.Change == nil && status.Config > 1
			})
			leader, _ := c.roles()
			leader.kill()
			reshape.succeeds("the voters are s4 s5 s6")
			for _, m := range c.servers[:3] {
				m.kill()
			}
			verify()
		})
	}
}

// It is removed while it is down, and comes back believing that it still votes.
func TestARemovedServerThatNeverHeardDisturbsNobody(t *testing.T) {
	c := newCluster(t).founded()
	c.settles(c.servers...)
	removed := c.servers[0]
	removed.kill()
	c.tenure("cluster", "replace", removed.name, c.spares(1)[0].address()).succeeds()
	term := c.status().Term

	removed.start()
	eventually(t, "it to be told", func() bool { return removed.describe().Stage == pb.Description_RETIRED })
	status := result(c.tenure("cluster", "status", "--json", "--servers", removed.address()), &pb.StatusResponse{})
	equal(t, status.Term, term)
}

func TestTransfer(t *testing.T) {
	c := newCluster(t).steady().founded()
	c.settles(c.servers...)
	_, others := c.roles()
	c.tenure("cluster", "transfer", others[0].name).succeeds(others[0].name + " leads")
	equal(t, c.status().Leader, others[0].name)
	chosen := result(c.tenure("cluster", "transfer", "--json"), &pb.TransferResponse{}).Leader
	if now := c.status().Leader; now != chosen || now == others[0].name {
		t.Fatalf("%s handed over to %s, and %s leads", others[0].name, chosen, now)
	}
}
