//go:build linux

package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// withFile returns a way to run tenure where one of the system's files has another text.
func withFile(t *testing.T, path, text string) (tenure func(args ...string) *process) {
	ours := filepath.Join(t.TempDir(), "file")
	check(t, os.WriteFile(ours, []byte(text), 0o644))
	command := func(args ...string) *exec.Cmd {
		return exec.Command("unshare", append([]string{"-Urm", "sh", "-c", `mount --bind "$0" ` + path + ` && exec "$@"`, ours}, args...)...)
	}
	if err := command("true").Run(); err != nil {
		t.Skip("this needs user namespaces:", err)
	}
	return func(args ...string) *process {
		cmd := command(append([]string{must(os.Executable())}, args...)...)
		cmd.Env = []string{asTenure + "=1", "PATH=" + os.Getenv("PATH"), "GORACE=atexit_sleep_ms=0", "GODEBUG=netdns=go", "TENURE_TIMEOUT=" + patience.String()}
		return start(t, cmd)
	}
}

func TestANameWithSeveralAddressesIsSeveralServers(t *testing.T) {
	for _, first := range []string{"frozen", "a spare"} {
		t.Run("the first is "+first, func(t *testing.T) {
			c := newCluster(t).founded()
			id, sick := c.status().ClusterId, c.spares(1)[0]
			if first == "frozen" {
				sick.freeze()
			}
			var hosts string
			for _, m := range append([]*member{sick}, c.servers[:3]...) {
				hosts += m.host + " tenure.test\n"
			}
			tenure, list := withFile(t, "/etc/hosts", hosts), filepath.Join(c.dir, "list")
			check(t, os.WriteFile(list, []byte("tenure.test:17400\n"), 0o644))
			for i, way := range []string{"--servers=tenure.test:17400", "--discovery=file:" + list} {
				tenure("lease", "list", way).succeeds()
				for j, id := range []string{"", id} {
					node := fmt.Sprint(c.subnet, i, "-", j)
					tenure("hold", "orders", way, "--cluster-id="+id, "--node", node, "--fenced",
						"--position=false", "--promote=false", "--demote=true", "--stop=true").prints("standing")
				}
			}
			c.servers[0].kill()
			c.servers[1].kill()
			eventually(t, "the survivor to know of no leader", func() bool { return c.servers[2].describe().Leader == "" })
			eventually(t, "it to be found", func() bool {
				status := tenure("cluster", "status", "--servers=tenure.test:17400", "--timeout=100ms")
				return status.exitCode() != 0 && strings.Contains(status.stderr.String(), "s3")
			})
		})
	}
}

// serveNames gives every name one address, after a delay.
func serveNames(t *testing.T, host string, ip [4]byte, delay time.Duration) {
	socket, err := net.ListenPacket("udp", host+":53")
	if err != nil {
		t.Skip("this needs a name server's port:", err)
	}
	t.Cleanup(func() { socket.Close() })
	go func() {
		for packet := make([]byte, 1500); ; {
			var m dnsmessage.Message
			n, from, err := socket.ReadFrom(packet)
			if err != nil || m.Unpack(packet[:n]) != nil {
				return
			}
			m.Response, m.RecursionAvailable = true, true
			if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
				m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: ip}}}
			}
			time.AfterFunc(delay, func() { socket.WriteTo(must(m.Pack()), from) })
		}
	}()
}

func TestALaterNameServersGuessIsNotPublished(t *testing.T) {
	s, c := newStandIn(t), anotherCluster(t)
	s.servers[1].Address = "s2.test:2"
	first, second, hosts := c.subnet+"1", c.subnet+"2", filepath.Join(c.dir, "hosts")
	serveNames(t, first, [4]byte{127, 0, 0, 11}, 700*time.Millisecond)
	serveNames(t, second, [4]byte{127, 0, 0, 22}, 0)
	tenure := withFile(t, "/etc/resolv.conf", fmt.Sprintf("nameserver %s\nnameserver %s\noptions timeout:20\n", first, second))
	tenure("cluster", "publish", "--once", "--hosts-file", hosts, "--servers", s.address).succeeds()
	equal(t, string(must(os.ReadFile(hosts))), "127.0.0.1 tenure.internal\n127.0.0.11 tenure.internal\n")
}
