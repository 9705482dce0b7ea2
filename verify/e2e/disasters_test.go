//go:build linux

package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/network/certs"
)

// restoredFrom founds another cluster on a backup.
func restoredFrom(t *testing.T, file string) *cluster { return anotherCluster(t).restored(file) }

func (c *cluster) restored(file string) *cluster {
	for _, name := range []string{"s1", "s2", "s3"} {
		c.tenure("restore", file, "--data-dir", filepath.Join(c.dir, name), "--old-servers-stopped").succeeds("is now a spare")
	}
	return c.founded()
}

// awaitRaise waits until a restored cluster counts on from the wall clock. It gives its status before that, and refuses a word
// that is dated by such a status.
func (c *cluster) awaitRaise() {
	c.t.Helper()
	eventually(c.t, "the revision to be raised", func() bool { return c.status().Revision > 1<<40 })
}

func put(t *testing.T, lease *client.Lease, key, value string) {
	t.Helper()
	_, err := lease.Put(within(t, patience), key, []byte(value))
	check(t, err)
}

func TestABackupOfARunningClusterFoundsANewOne(t *testing.T) {
	old := newCluster(t).secured().founded()
	_, lease := old.holder("n", time.Minute)
	put(t, lease, "before", "kept")
	file := filepath.Join(old.dir, "backup")
	old.tenure("backup", file).succeeds("holds 1 key of cluster " + old.status().ClusterId)
	refusedWith(t, pb.Reason_FORBIDDEN)(nil, old.as(certs.Reader, "rob").Backup(t.Context(), io.Discard))
	put(t, lease, "after", "lost")
	_, later := old.holder("m", time.Minute)
	oldID := old.status().ClusterId
	for _, m := range old.servers {
		m.kill()
	}

	dir := filepath.Join(old.dir, "new")
	old.tenure("restore", file, "--data-dir", dir).fails("nothing was done")
	whole := must(os.ReadFile(file))
	check(t, os.WriteFile(file+".short", whole[:len(whole)-1], 0o600))
	old.tenure("backup", "--verify", file+".short").fails("truncated or altered")
	old.tenure("restore", file+".short", "--data-dir", dir, "--old-servers-stopped").fails("truncated or altered")
	if _, err := os.Stat(dir); err == nil {
		t.Fatal("a restore that was refused made its directory")
	}
	old.tenure("restore", file, "--data-dir", old.servers[0].dir, "--old-servers-stopped").fails("used before")

	began := time.Now()
	c := restoredFrom(t, file)
	c.tenure("meta", "get", "n", "before").succeeds("kept")
	c.tenure("meta", "get", "n", "after").fails("no key")
	if c.status().ClusterId == oldID {
		t.Fatal("the new cluster has the old one's id")
	}
	node := c.join(client.Config{Name: "n", TTL: time.Minute})
	next, err := node.Acquire(within(t, patience), "m")
	refusedWith(t, pb.Reason_RESERVED)(next, err)
	if testing.Short() {
		return
	}
	for ; err != nil && time.Since(began) < pb.MaxTTL+patience; time.Sleep(100 * time.Millisecond) {
		next, err = node.Acquire(within(t, patience), "m")
	}
	check(t, err)
	if next.Token() <= later.Token() || next.Token() < uint64(began.UnixMicro()) || time.Since(began) < pb.MaxTTL {
		t.Fatalf("token %d came after %v, and the old cluster had issued %d", next.Token(), time.Since(began), later.Token())
	}
}

// The old process registered just after the backup, and so has the very number that would come next.
func TestNoNumberOfTheOldClusterMeansAnythingToARestoredOne(t *testing.T) {
	old := newCluster(t).founded()
	file := filepath.Join(old.dir, "backup")
	old.tenure("backup", file).succeeds()
	register := &pb.RegisterRequest{Node: "n"}
	before, err := old.operator().Nodes.Register(t.Context(), register)
	check(t, err)
	for _, m := range old.servers {
		m.kill()
	}

	c := restoredFrom(t, file)
	o := c.operator()
	after, err := o.Nodes.Register(t.Context(), register)
	check(t, err)
	if after.Incarnation <= before.Incarnation {
		t.Errorf("incarnation %d came after %d", after.Incarnation, before.Incarnation)
	}
	refusedWith(t, pb.Reason_STALE_INCARNATION)(o.Nodes.Heartbeat(t.Context(), &pb.HeartbeatRequest{Node: "n", Incarnation: before.Incarnation}))
	c.tenure("lease", "watch", "--after", fmt.Sprint(before.Incarnation)).fails("are gone")
}

// A script has looked at one cluster, and acts after that has been replaced. The second restore is of the same file.
func TestAConfigurationNumberFromBeforeARestoreGuardsAReshape(t *testing.T) {
	c := newCluster(t).founded()
	file := filepath.Join(c.dir, "backup")
	c.tenure("backup", file).succeeds()
	guard := func() string { return fmt.Sprint("--if-config=", c.status().Config) }
	for range 2 {
		stale := guard()
		for _, m := range c.servers {
			m.kill()
		}
		c = restoredFrom(t, file)
		c.settles(c.servers...)
		spare := c.spares(1)[0]
		c.reshape(addresses(c.servers[1:]), stale).fails("CONFLICT")
		c.tenure("cluster", "replace", "s1", spare.address(), stale).fails("CONFLICT")
	}
	c.reshape(addresses(c.servers[1:]), guard()).succeeds()
}

func TestALoneSurvivorGivesBackEveryWriteThatItHeld(t *testing.T) {
	old := newCluster(t).founded()
	old.settles(old.servers...)
	_, lease := old.holder("n", time.Minute)
	leader, others := old.roles()
	survivor := others[0]
	others[1].kill() // So that nothing is acknowledged without the survivor.
	put(t, lease, "last", "words")
	file := filepath.Join(old.dir, "recovered")
	recovery := []string{"recover", file, "--data-dir", survivor.dir, "--old-servers-stopped"}
	old.tenure(recovery...).fails("in use")
	survivor.kill()
	leader.kill()

	old.tenure(recovery...).succeeds("holds 1 key", `It reaches term \d+, entry \d+`)
	c := restoredFrom(t, file)
	c.tenure("meta", "get", "n", "last").succeeds("words")
	founding := c.servers[0].describe().Configuration
	equal(t, founding.First(), true)

	survivor.start()
	c.tenure("cluster", "replace", "s3", survivor.address()).fails("cluster")
	equal(t, c.status().Config, founding.Number)
}

func TestAMovedDirectoryKeepsItsIDIfTheOperatorVouches(t *testing.T) {
	c := newCluster(t).founded()
	c.settles(c.servers...)
	m, moved := c.servers[0], filepath.Join(c.dir, "moved")
	id := m.describe().Server.Id
	m.kill()
	check(t, os.CopyFS(moved, os.DirFS(m.dir)))
	m.dir = moved
	c.tenure("vouch", "--data-dir", moved).succeeds()
	m.start()
	c.settles(c.servers...)
	equal(t, m.describe().Server.Id, id)
	equal(t, c.status().Config, uint64(1))
}

// moveToNewDisk stops the server, and leaves a copy of its directory in the place of the original.
func (m *member) moveToNewDisk() {
	m.kill()
	check(m.t, os.CopyFS(m.dir+".new", os.DirFS(m.dir)))
	check(m.t, os.RemoveAll(m.dir))
	check(m.t, os.Rename(m.dir+".new", m.dir))
}

// startedOnCopies returns a cluster whose every server has set its data aside, and a lease from before.
func startedOnCopies(t *testing.T) (*cluster, *client.Lease) {
	c := newCluster(t).founded()
	c.settles(c.servers...)
	_, lease := c.holder("n", time.Minute)
	put(t, lease, "k", "precious")
	for _, m := range c.servers {
		m.moveToNewDisk()
	}
	for _, m := range c.servers {
		m.start()
	}
	return c, lease
}

func TestAClusterThatWasStartedOnCopiesRefusesInitAndComesBackAsStatusSays(t *testing.T) {
	c, lease := startedOnCopies(t)
	c.tenure(append([]string{"cluster", "init"}, addresses(c.servers)...)...).fails("has set aside", "tenure cluster status")
	first := &pb.Configuration{ClusterId: "new", Number: 1}
	for _, m := range c.servers {
		founder := m.describe().Server
		founder.Role = pb.Voter
		first.Servers = append(first.Servers, founder)
	}
	refusedWith(t, pb.Reason_INVALID)(c.servers[0].direct().Reserve(t.Context(), &pb.ReserveRequest{Configuration: first}))
	status := c.tenure("cluster", "status", "--timeout", "3s")
	status.fails(`s\d +aside +[0-9a-f]{16} .* is a copy`, "tenure vouch", "accept-risk")
	if strings.Contains(status.stderr.String(), "init") {
		t.Errorf("status advises init: %s", &status.stderr)
	}

	// A majority is enough, on the operator's word. The third is repaired, and only then lets go of what it set aside.
	for _, m := range c.servers[:2] {
		m.kill()
		c.tenure("vouch", "--data-dir", m.dir).succeeds()
		m.start()
	}
	c.tenure("cluster", "accept-risk").succeeds()
	c.settles(c.servers...)
	c.tenure("meta", "get", "n", "k").succeeds("precious")
	c.tenure("lease", "get", "n").succeeds(fmt.Sprintf(`n +n +%d\b`, lease.Token()))
	if _, next := c.holder("m", time.Minute); next.Token() <= lease.Token() {
		t.Errorf("token %d came after %d", next.Token(), lease.Token())
	}
	eventually(t, "the third to delete its old data", func() bool { return len(c.servers[2].describe().Asides) == 0 })
}

func TestAClusterThatWasStartedOnCopiesCanBeRecovered(t *testing.T) {
	old, lease := startedOnCopies(t)
	furthest := slices.MaxFunc(old.servers, func(a, b *member) int {
		return cmp.Compare(a.describe().Asides[0].Index, b.describe().Asides[0].Index)
	})
	for _, m := range old.servers {
		m.kill()
	}
	file := filepath.Join(old.dir, "recovered")
	old.tenure("recover", file, "--data-dir", furthest.dir, "--old-servers-stopped").succeeds("had set aside")
	c := restoredFrom(t, file)
	c.tenure("meta", "get", "n", "k").succeeds("precious")
	if incarnation := c.join(client.Config{Name: "n"}).Incarnation(); incarnation <= uint64(lease.Token()) {
		t.Errorf("revision %d came after token %d", incarnation, lease.Token())
	}
}

// twoGoBack starts two servers as they were before a write. The third, which has it, is left stopped on a copy.
func (c *cluster) twoGoBack() (keeper *member) {
	t := c.t
	c.settles(c.servers...)
	keeper, others := c.servers[0], c.servers[1:]
	for _, m := range c.servers {
		m.kill()
	}
	for _, m := range others {
		check(t, os.CopyFS(m.dir+".old", os.DirFS(m.dir)))
	}
	keeper.start()
	others[0].start() // So that nothing is acknowledged without the keeper.
	node, lease := c.holder("n", time.Minute)
	put(t, lease, "k", "precious")
	node.Drop()
	keeper.moveToNewDisk()
	for _, m := range others {
		m.kill()
		m.dir += ".old"
		c.tenure("vouch", "--data-dir", m.dir).succeeds() // Falsely.
	}
	for _, m := range others {
		m.start()
	}
	return keeper
}

func TestTwoServersThatHaveGoneBackWaitForTheThird(t *testing.T) {
	c := newCluster(t).founded()
	c.twoGoBack()
	c.tenure("cluster", "status", "--timeout=3s").fails(`s2 .* waiting for s1`, `s3 .* waiting for s1`)
}

func TestDataThatItsOwnClusterLacksStaysAside(t *testing.T) {
	c := newCluster(t)
	c.env = []string{"TENURE_RESTART=majority"}
	keeper := c.founded().twoGoBack()
	_, lease := c.holder("m", time.Minute)
	for range 20 {
		put(t, lease, "k", "to get further than the keeper")
	}

	keeper.start()
	c.settles(c.servers...)
	time.Sleep(2 * time.Second) // It looks once a second.
	matches(t, c.tenure("cluster", "status").succeeds().stderr.String(), `s1 +aside `, "writes that\nthe cluster lacks")
	for _, m := range c.servers {
		m.kill()
	}
	file := filepath.Join(c.dir, "recovered")
	c.tenure("recover", file, "--data-dir", keeper.dir, "--old-servers-stopped").succeeds("--from aside")
	c.tenure("recover", file, "--data-dir", keeper.dir, "--old-servers-stopped", "--from", "aside").succeeds()
	restoredFrom(t, file).tenure("meta", "get", "n", "k").succeeds("precious")
}

func TestAFounderWhoseRestoredBackupHasRottedStartsFromTheOthers(t *testing.T) {
	old := newCluster(t).founded()
	_, lease := old.holder("n", time.Minute)
	put(t, lease, "before", "kept")
	file := filepath.Join(old.dir, "backup")
	old.tenure("backup", file).succeeds()

	c := anotherCluster(t)
	for _, name := range []string{"s1", "s2", "s3"} {
		c.tenure("restore", file, "--data-dir", filepath.Join(c.dir, name), "--old-servers-stopped").succeeds()
	}
	check(t, os.Truncate(must(filepath.Glob(filepath.Join(c.dir, "s1", "seed", "state", "*.sst")))[0], 10))
	c.founded()
	c.settles(c.servers...)
	c.tenure("meta", "get", "n", "before").succeeds("kept")
	equal(t, strings.Contains(c.servers[0].stderr.String(), "the restored backup is damaged"), true)
}

func TestNobodyIsToldToDeleteAnOriginalOfWhichOnlyALinkWasCopied(t *testing.T) {
	c := newCluster(t).founded()
	m := c.servers[0]
	m.kill()
	for _, part := range []string{"", "data/log"} {
		copied := filepath.Join(t.TempDir(), "copy")
		check(t, os.CopyFS(copied, os.DirFS(m.dir)))
		check(t, os.RemoveAll(filepath.Join(copied, part)))
		check(t, os.Symlink(filepath.Join(m.dir, part), filepath.Join(copied, part)))
		c.tenure("vouch", "--data-dir", copied+"/").fails("is a symbolic link")
	}
}

// A bind mount, or a rename, leads to the same files in the same way.
func TestNobodyIsToldToDeleteAnOriginalThatIsReachedByAnotherPath(t *testing.T) {
	c := newCluster(t).founded()
	m, parent := c.servers[0], filepath.Join(t.TempDir(), "new")
	m.kill()
	check(t, os.Symlink(filepath.Dir(m.dir), parent))
	c.tenure("vouch", "--data-dir", filepath.Join(parent, filepath.Base(m.dir))).fails("no copy", "Delete nothing")
}

// The lines are the page's own. The first attempt was called off after the copy, and the server ran on.
func TestThePagesMoveKeepsTheOriginalIfAnEarlierCopyIsInItsWay(t *testing.T) {
	c := newCluster(t).founded()
	m, earlier, fresh := c.servers[0], filepath.Join(c.dir, "earlier"), filepath.Join(c.dir, "fresh")
	lines := regexp.MustCompile("(?s)## Moving a directory.*?```(.*?)```").FindSubmatch(must(os.ReadFile("../../docs/operate/disasters.md")))[1]
	moveTo := func(path string) *process {
		cmd := exec.Command("sh", "-c", strings.NewReplacer("systemctl stop tenure", "true", "runuser -u tenure -- tenure", `"$0"`,
			"/var/lib/tenure", `"$1"`, "/mnt/new/tenure", `"$2"`).Replace(string(lines)), must(os.Executable()), m.dir, path)
		cmd.Env = []string{asTenure + "=1", "PATH=" + os.Getenv("PATH")}
		return start(t, cmd)
	}
	c.settles(c.servers...)
	m.kill()
	check(t, os.CopyFS(earlier, os.DirFS(m.dir)))
	m.start()
	c.settles(c.servers...)
	m.kill()

	moveTo(earlier).fails()
	moveTo(fresh).succeeds("will start as the server that it was")
}

func TestAnOldServerThatAnswersFirstDoesNotKeepANodeFromTheNewCluster(t *testing.T) {
	c := newCluster(t).founded()
	c.settles(c.servers...)
	stray, oldDir := c.servers[0], c.servers[0].dir
	for _, m := range c.servers {
		m.kill()
		m.dir = t.TempDir()
	}
	for _, m := range c.servers {
		m.start()
	}
	c.tenure(append([]string{"cluster", "init"}, addresses(c.servers)...)...).succeeds()
	c.settles(c.servers...)
	id := c.status().ClusterId
	stray.kill()
	stray.dir = oldDir
	stray.start()

	join := func(id string, wait time.Duration) error {
		reach := c.reach(certs.Node, "n")
		reach.ID, reach.StateFile = id, filepath.Join(t.TempDir(), "state.json")
		began := time.Now()
		reach.Dialer = func(ctx context.Context, address string) (net.Conn, error) {
			if time.Since(began) < 1500*time.Millisecond && id == "" && address != stray.address() {
				return nil, errors.New("the old server is to answer first")
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
		node, err := client.Join(within(t, wait), client.Config{Name: "n", Cluster: reach, Margin: client.NoMargin})
		if err == nil {
			node.Drop()
		}
		return err
	}
	check(t, join(id, patience))
	if err := join("", patience); err != nil {
		t.Errorf("a node with no id: %v", err)
	}
}
