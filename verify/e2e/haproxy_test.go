//go:build linux && acceptance

package e2e

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

func TestAcceptanceHAProxyKeepsWritersFromStandbysAcrossAReload(t *testing.T) { reloadHAProxy(t) }

// HAProxy disables a server whose name is not in DNS, once it has held the last address for long enough. A standby is the first backup.
func TestAcceptanceHAProxysBackupsKeepWritersFromStandbysToo(t *testing.T) {
	reloadHAProxy(t, " resolvers dns", " disabled", "db-1-fixed db-1.internal", "db-1-fixed db-2.internal", "db-2-fixed db-2.internal", "db-2-fixed db-1.internal")
}

// Each machine is a health port, and a database that says its number and then listens. The first is the primary. The standbys' checks
// wait for the test, so that HAProxy has yet to learn of them. The edits are pairs of old and new text in the file.
func reloadHAProxy(t *testing.T, edits ...string) {
	c := newCluster(t)
	var slowStandbys atomic.Bool
	var failures, passes atomic.Int32 // The primary fails that many checks, as if their packets were lost.
	replacements := []string{"127.0.0.1", c.subnet + "200", "8008", "18008", "6379", "16379", "timeout check 500ms", "timeout check 1m"}
	for number := 1; number <= 3; number++ {
		host := fmt.Sprint(c.subnet, 100+number)
		replacements = append(replacements, fmt.Sprintf("db-%d.internal", number), host)
		health, database := must(net.Listen("tcp", host+":18008")), must(net.Listen("tcp", host+":16379"))
		t.Cleanup(func() { health.Close(); database.Close() })
		go http.Serve(health, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			for number != 1 && slowStandbys.Load() && r.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
			if number != 1 || r.URL.Path != "/primary/orders" || failures.Add(-1) >= 0 {
				w.WriteHeader(http.StatusServiceUnavailable)
			} else {
				passes.Add(1)
			}
		}))
		go func() {
			for conn, err := database.Accept(); err == nil; conn, err = database.Accept() {
				fmt.Fprint(conn, number)
				go func() { io.Copy(conn, conn); conn.Close() }()
			}
		}()
	}
	config := c.dir + "/haproxy.cfg"
	text := strings.NewReplacer(edits...).Replace(string(must(os.ReadFile(root + "/deploy/haproxy.cfg"))))
	check(t, os.WriteFile(config, []byte(strings.NewReplacer(replacements...).Replace(text)), 0o600))
	cmd := exec.Command("/usr/sbin/haproxy", "-W", "-db", "-f", config)
	cmd.Dir = c.dir
	proxy := start(t, cmd)
	t.Cleanup(func() { killAllIn(t, c.dir) })
	hears := func(conn net.Conn) string {
		said := make([]byte, 1)
		conn.SetReadDeadline(time.Now().Add(patience))
		n, err := conn.Read(said)
		if os.IsTimeout(err) {
			t.Fatal("a connection is neither served nor closed")
		}
		return string(said[:n])
	}
	connect := func() (net.Conn, string) {
		conn, err := net.Dial("tcp", c.subnet+"200:7000")
		if err != nil {
			return nil, ""
		}
		t.Cleanup(func() { conn.Close() })
		number := hears(conn)
		if number != "" && number != "1" {
			t.Fatal("a writer has reached standby", number)
		}
		return conn, number
	}
	var writer net.Conn
	reachesPrimary := func() {
		eventually(t, "the primary", func() (reached bool) {
			var number string
			writer, number = connect()
			return number == "1"
		})
	}
	reachesPrimary()

	failures.Store(8)
	before := passes.Load()
	eventually(t, "more checks", func() bool { return failures.Load() < 0 && passes.Load() > before+4 })
	fmt.Fprint(writer, "x")
	equal(t, hears(writer), "x")

	slowStandbys.Store(true)
	proxy.signal(syscall.SIGUSR2)
	equal(t, hears(writer), "")
	for range 3 {
		connect()
	}
	slowStandbys.Store(false)
	reachesPrimary()
}
