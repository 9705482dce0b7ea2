//go:build linux && acceptance

package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// crowd takes each slot of a server's as soon as it is free, until the test ends or the server has gone. It returns once all are taken.
func (d *database) crowd(n *postgres) {
	ctx, full := d.t.Context(), make(chan struct{})
	isFull := sync.OnceFunc(func() { close(full) })
	var pool sync.WaitGroup
	pool.Go(func() {
		for {
			conn, err := n.connectApplication(ctx)
			switch {
			case err == nil:
				context.AfterFunc(ctx, func() { conn.Close(context.Background()) })
			case strings.Contains(err.Error(), "53300"):
				isFull()
				time.Sleep(5 * time.Millisecond)
			default:
				return
			}
		}
	})
	d.t.Cleanup(pool.Wait)
	await(d.t, n.name+" to be full", full)
}

func TestAcceptancePostgresTakesNoFullHouseForIllness(t *testing.T) {
	d, primary := idle(t)
	postmaster := int(primary.column(postmasterID)[0])
	session := must(primary.connectApplication(t.Context()))
	defer session.Close(t.Context())
	for _, n := range d.nodes {
		d.crowd(n)
	}
	_, err := session.Exec(t.Context(), "select pg_sleep(3); "+insertOnce) // Time for six checks.
	check(t, err)

	t.Log("and a standby that is full is promoted")
	primary.freeze()
	check(t, syscall.Kill(postmaster, syscall.SIGKILL))
	d.noRowIsLost(d.commit(d.others(primary)...).rows())
}

// The file of passwords is on the volume, as README.md has it.
func TestAcceptancePostgresOutlivesAVolumeThatIsMadeWritableByItsGroup(t *testing.T) {
	d := newCluster(t).founded().newDatabase("pg", 101)
	for _, n := range d.nodes {
		d.shell(n, "cp -a ../pgpass .")
		d.env = []string{"PGPASSFILE=" + d.path(n, "pgpass")}
		d.start(n)
	}
	d.settled()
	for _, n := range d.nodes {
		started := n.startedAt()
		d.shell(n, "chmod g+rwX pgpass data; chmod -Rf g+rwX . || true") // A file may go meanwhile.
		eventually(t, n.name+" to restart", func() bool {
			again := n.startedAt()
			return again != nil && !slices.Equal(again, started)
		})
	}
	d.settled()
	d.allAgree()
}

func TestAcceptancePostgresFreesTheDynamicMemoryOfAKilledServer(t *testing.T) {
	_, primary := idle(t)
	session := must(primary.connect(t.Context()))
	defer session.Close(t.Context())
	// The query's text is shared too, and is too long for min_dynamic_shared_memory.
	send(session, "set force_parallel_mode = on; select"+strings.Repeat(" ", 5<<20)+"pg_sleep(600)")
	var files []string
	eventually(t, "a parallel query to have memory of its own", func() bool {
		maps := must(os.ReadFile(fmt.Sprintf("/proc/%d/maps", session.PgConn().PID())))
		files = regexp.MustCompile(`/dev/shm/PostgreSQL\.\d+`).FindAllString(string(maps), -1)
		return len(files) >= 2 // One lists the others.
	})
	check(t, syscall.Kill(int(primary.column(postmasterID)[0]), syscall.SIGKILL))
	eventually(t, fmt.Sprint(files, " to go"), func() bool {
		return !slices.ContainsFunc(files, func(file string) bool {
			_, err := os.Stat(file)
			return err == nil
		})
	})
}

func TestAcceptancePostgresReapsAsAContainersFirstProcess(t *testing.T) {
	d := newCluster(t).founded().newDatabase("pg", 101)
	n := d.nodes[0]
	cmd := d.script(n, "run")
	user := cmd.SysProcAttr.Credential
	cmd.Path, cmd.SysProcAttr = must(exec.LookPath("unshare")), nil
	cmd.Args = slices.Concat(strings.Fields(fmt.Sprintf("unshare -pf --mount-proc --kill-child --setuid=%d --setgid=%d", user.Uid, user.Gid)), cmd.Args)
	n.process = start(t, cmd)
	t.Cleanup(func() { d.crash(n) })
	n.prints("in doubt")
	const awaitOrphan = `orphan=$(sleep 0.1 >/dev/null & echo $!); while kill -0 $orphan; do sleep 0.05; done`
	start(t, exec.Command("nsenter", "--pid", fmt.Sprint("--target=", firstProcess(n.process)), "sh", "-c", awaitOrphan)).succeeds()
}
