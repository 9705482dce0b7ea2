package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tenure/client"
	"tenure/internal/cli/operator"
	"tenure/internal/network/certs"
)

func TestAListThatLeadsToTwoClustersIsRefused(t *testing.T) {
	ours, other := newCluster(t).founded(), anotherCluster(t).founded()
	id, list := ours.status().ClusterId, addresses([]*member{other.servers[0], ours.servers[0], ours.servers[1]})
	claims := func(said string) bool {
		return strings.Contains(said, list[0]+" belongs to cluster "+other.status().ClusterId) && strings.Contains(said, list[1]+" belongs to cluster "+id)
	}
	join := func(id string, wait time.Duration) error {
		reach := ours.reach(certs.Node, "n")
		reach.Servers, reach.ID = list, id
		node, err := client.Join(within(t, wait), client.Config{Name: "n", Cluster: reach, Margin: client.NoMargin})
		if err == nil {
			defer node.Drop()
			equal(t, node.Will().ClusterID, ours.status().ClusterId)
		}
		return err
	}
	eventually(t, "a node to say what each server claims", func() bool { return claims(fmt.Sprint(join("", time.Second))) })
	eventually(t, "a backup to say so", func() bool {
		backup := launch(t, nil, "backup", filepath.Join(t.TempDir(), "backup"), "--timeout=1s", "--servers", strings.Join(list, ","))
		return backup.exitCode() != 0 && claims(backup.stderr.String())
	})
	check(t, join(id, patience))
}

func TestOneRetiredServerIsEnoughForANodeWhoseListWasItsClusters(t *testing.T) {
	c := newCluster(t).founded()
	reach := c.reach(certs.Node, "n")
	c.tenure(append([]string{"cluster", "reshape"}, addresses(c.spares(3))...)...).succeeds()
	c.servers[0].kill()
	c.servers[1].kill()
	must(client.Join(within(t, patience), client.Config{Name: "n", Cluster: reach, Margin: client.NoMargin})).Drop()
}

func TestAReplacementThatChangesNothingFails(t *testing.T) {
	c := newCluster(t).founded()
	dead := c.servers[0]
	dead.kill()
	c.tenure("cluster", "replace", dead.name, dead.address()).fails(dead.name + " has not been replaced")
}

func TestASurveyPassesOverAnAddressThatHasGoneToAnotherCluster(t *testing.T) {
	ours, other := newCluster(t).founded(), anotherCluster(t)
	reused := ours.servers[2]
	reused.kill()
	reused.name, reused.dir = "reused", t.TempDir()
	reused.start()
	other.spares(2)
	other.tenure(append([]string{"cluster", "init", reused.address()}, addresses(other.servers)...)...).succeeds()

	o := must(operator.Dial(client.Cluster{Servers: addresses(ours.servers[:2])}, patience))
	defer o.Close()
	found := o.Survey(t.Context(), patience)
	equal(t, len(operator.Clusters(found)), 1)
	matches(t, fmt.Sprint(found[2].Err), "has gone to cluster")
	launch(t, nil, "cluster", "accept-risk", "--servers", strings.Join(addresses(ours.servers), ",")).fails("different clusters")
}

func TestAnEditTakesInNoSpareThatNobodyNamed(t *testing.T) {
	c := newCluster(t).founded()
	squatter := c.servers[2]
	voter := squatter.name
	squatter.kill()
	squatter.name, squatter.dir = "squatter", t.TempDir()
	squatter.start()
	eventually(t, "the refusal", func() bool {
		dry := c.tenure("cluster", "add", c.spares(1)[0].address(), "--dry-run")
		return dry.exitCode() != 0 && strings.Contains(dry.stderr.String(), "a spare named squatter")
	})
	c.tenure("cluster", "replace", voter, squatter.address()).succeeds("squatter")
}
