//go:build linux

package e2e

import (
	"bytes"
	"crypto/tls"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tenure/internal/network/certs"
)

// Each renewal is logged, from within a handshake.
func TestAServerWhoseLogIsNotReadGoesOnRenewingItsCertificate(t *testing.T) {
	t.Parallel()
	for reader, neglect := range map[string]func(log *os.File){
		"gone": func(log *os.File) { log.Close() },
		"hung": func(log *os.File) {
			log.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
			log.Write(make([]byte, 2<<20))
		},
	} {
		t.Run(reader, func(t *testing.T) {
			c := newCluster(t).secured()
			m := c.spares(1)[0]
			m.kill()
			fifo := filepath.Join(c.dir, "log")
			check(t, syscall.Mkfifo(fifo, 0o600))
			log := must(os.OpenFile(fifo, os.O_RDWR, 0))
			defer log.Close()
			cmd := exec.Command("sh", append([]string{"-c", `exec "$@" 2>"$0"`, fifo}, m.cmd.Args...)...)
			cmd.Env = m.cmd.Env
			m.process = start(t, cmd)
			m.describe()
			neglect(log)
			for range 2 {
				check(t, c.authority.Issue(m.certs, certs.Request{Role: certs.Server, Name: m.name, Hosts: []string{m.host}}))
				renewed := must(tls.LoadX509KeyPair(filepath.Join(m.certs, certs.CertFile), filepath.Join(m.certs, certs.KeyFile)))
				eventually(t, "the new certificate to be shown", func() bool {
					conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 5 * time.Second}, "tcp", m.httpAddress(), &tls.Config{InsecureSkipVerify: true})
					if err != nil {
						return false
					}
					defer conn.Close()
					return bytes.Equal(conn.ConnectionState().PeerCertificates[0].Raw, renewed.Certificate[0])
				})
			}
		})
	}
}
