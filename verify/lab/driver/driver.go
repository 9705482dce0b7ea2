// Package driver is the lab's driver for Tenure itself. Its servers are the tenure program, and its
// nodes are the client package, which it only observes.
package driver

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"tenure/client"
	"tenure/internal/cli/operator"
	"tenure/internal/network/certs"
	"tenure/verify/history"
	"tenure/verify/lab/process"
	"tenure/verify/lab/system"
)

// Tenure is the driver.
var Tenure = system.Driver{Name: "tenure", Open: open, Serve: serve, Replicates: true}

const (
	foundPatience = 10 * time.Second
	// Syncs that wait together share the disk's time.
	issuedAtOnce = 32
	// So many routers of a process may be waiting for their first page. Each start takes some 4 ms of CPU, and real ones have machines of their own. Were
	// thousands to start at once here, their dials would time out behind each other, and be made again for minutes. The wait counts as filling.
	openedAtOnce = 64
)

type tenure struct {
	system.Settings
	// riding has each heartbeat keep all of a node's leases, as the client does by default, whatever renew_align says.
	riding      bool
	discovery   client.Source
	authority   *certs.Authority // Nil for plain text.
	failsafe    *failsafe        // Nil if the nodes have none.
	gate        gate
	issuing     chan struct{} // Has one for each certificate that waits for the disk.
	opening     chan struct{} // Has one for each router that has started, and has no page yet.
	operatorTLS func() (*tls.Config, error)
	operator    func() (*operator.Operator, error)
	// listing lets one router of a process decode its list at a time. Real ones have machines of their own. Here a router that
	// has filled would otherwise wait behind hundreds that have not, at each of the three goroutines that its news passes.
	listing sync.Mutex
}

func open(s system.Settings) (_ system.System, err error) {
	t := &tenure{Settings: s, riding: s.Style == "riding"}
	t.issuing = make(chan struct{}, issuedAtOnce)
	t.opening = make(chan struct{}, openedAtOnce)
	if s.Style != "" && !t.riding {
		return nil, fmt.Errorf("tenure has no style %q, only riding", s.Style)
	}
	if s.Discovery != "" {
		if t.discovery, err = client.ParseSource(s.Discovery); err != nil {
			return nil, err
		}
	}
	if s.Authority != "" {
		if t.authority, err = certs.OpenAuthority(s.Authority); err != nil {
			return nil, err
		}
	}
	if s.Workload != nil && s.Workload.Failsafe {
		if t.failsafe, err = openFailsafe(s); err != nil {
			return nil, err
		}
	}
	t.operatorTLS = sync.OnceValues(func() (*tls.Config, error) { return t.clientTLS(certs.Operator, "lab") })
	t.operator = sync.OnceValues(t.dialOperator)
	return t, nil
}

func (t *tenure) certificateDir(role certs.Role, name string) string {
	return filepath.Join(t.Dir, "certs", string(role), name)
}

// certificate returns a certificate and its directory. It is issued once, and outlives its owner's
// processes.
func (t *tenure) certificate(role certs.Role, name string) (dir string, store *certs.Store, err error) {
	dir = t.certificateDir(role, name)
	if store, err = certs.Load(dir); !errors.Is(err, fs.ErrNotExist) {
		return dir, store, err
	}
	t.issuing <- struct{}{}
	defer func() { <-t.issuing }()
	err = t.authority.Issue(dir, certs.Request{Role: role, Name: name})
	if err == nil {
		store, err = certs.Load(dir)
	}
	return dir, store, err
}

func (t *tenure) clientTLS(role certs.Role, name string) (*tls.Config, error) {
	if t.authority == nil {
		return nil, nil
	}
	_, store, err := t.certificate(role, name)
	if err != nil {
		return nil, err
	}
	return store.ClientConfig(), nil
}

func (t *tenure) Command(s system.Server) (*exec.Cmd, error) {
	args := []string{"serve", "--name", s.Name, "--data-dir", s.DataDir, "--listen", s.Address.String(), "--log-format", "json"}
	if s.PeerListen != s.Peer {
		args = append(args, "--raft-listen", s.PeerListen.String(), "--raft-advertise", s.Peer.String())
	}
	if t.authority != nil {
		dir, _, err := t.certificate(certs.Server, s.Name)
		if err != nil {
			return nil, err
		}
		args = append(args, "--certs", dir)
	} else if !s.Address.Addr().IsLoopback() {
		args = append(args, "--insecure")
	}
	if s.RunsNext {
		return exec.Command(t.Next, args...), nil
	}
	if t.Program != "" {
		return exec.Command(t.Program, args...), nil
	}
	cmd := process.Self(args...)
	cmd.Env = append(os.Environ(), lingerVariable+"="+t.Linger.String())
	return cmd, nil
}

func (t *tenure) Hear(line []byte) (sign system.Sign) {
	var logged struct {
		Msg, Step string
		Change    system.Change
		Term      uint64
	}
	if !bytes.HasPrefix(line, []byte("{")) || json.Unmarshal(line, &logged) != nil {
		return sign
	}
	switch {
	case logged.Msg == "took office":
		sign.Elected = logged.Term
	case logged.Msg == "fetching a snapshot":
		sign.Fetching = true
	case logged.Msg == "proposed a step" && logged.Step == "ENTER":
		sign.Entered = logged.Change
	case logged.Msg == "proposed a step" && logged.Step == "LEAVE":
		sign.Left = logged.Change
	}
	return sign
}

func (t *tenure) Found(ctx context.Context, voters []system.Server) error {
	security, err := t.operatorTLS()
	if err != nil {
		return err
	}
	o, err := operator.Dial(client.Cluster{Servers: addresses(voters), TLS: security}, foundPatience)
	if err != nil {
		return err
	}
	defer o.Close()
	_, err = o.Init(ctx)
	return err
}

func addresses(servers []system.Server) (all []string) {
	for _, s := range servers {
		all = append(all, s.Address.String())
	}
	return all
}

// identify names the value of a key that a read found. Nobody writes an empty one.
func identify(value []byte) history.Value {
	if len(value) == 0 {
		return history.Garbled
	}
	return history.Identify(value)
}
