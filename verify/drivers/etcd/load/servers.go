//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"go.etcd.io/etcd/server/v3/embed"
)

// serverFlags say what to start.
type serverFlags struct {
	System   string        `enum:"tenure,etcd" default:"tenure" help:"One of ${enum}."`
	Tenure   string        `default:"bin/tenure" help:"Its program."`
	Cores    []string      `default:"0-3,4-7,8-11" help:"Those of each server. Keep this program off them with taskset."`
	Election time.Duration `default:"1s" help:"etcd's election timeout."`
}

type server struct {
	*exec.Cmd
	address string
}

type servers []server

// with runs servers for as long as they are used.
func (o serverFlags) with(ctx context.Context, use func(servers) error) error {
	dir, err := os.MkdirTemp("", "etcd-load-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	all, err := o.start(ctx, dir)
	defer all.stop()
	if err != nil {
		return err
	}
	return use(all)
}

// start returns what it has started even with an error. Their data and logs are in the directory.
func (o serverFlags) start(ctx context.Context, dir string) (all servers, err error) {
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250))
	var hosts, peers, founders []string
	for i := range o.Cores {
		hosts = append(hosts, fmt.Sprint(subnet, i+1))
		founders = append(founders, hosts[i]+":7400")
		peers = append(peers, fmt.Sprintf("%s=http://%[1]s:7380", hosts[i]))
	}
	self, err := os.Executable()
	log, failed := os.Create(filepath.Join(dir, "log"))
	if err := errors.Join(err, failed); err != nil {
		return nil, err
	}
	defer log.Close()
	for i, host := range hosts {
		data, address := filepath.Join(dir, host), host+":7379"
		args := []string{o.Tenure, "serve", "--name", host, "--data-dir", data, "--listen", founders[i], "--etcd-listen", address}
		if o.System == "etcd" {
			args = []string{self, "etcd", host, data, strings.Join(peers, ","), o.Election.String()}
		}
		cmd := exec.Command("taskset", append([]string{"-c", o.Cores[i]}, args...)...)
		cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := cmd.Start(); err != nil {
			return all, err
		}
		all = append(all, server{cmd, address})
	}
	if o.System == "tenure" {
		if output, err := exec.CommandContext(ctx, o.Tenure, append([]string{"cluster", "init", "--timeout=30s"}, founders...)...).CombinedOutput(); err != nil {
			return all, fmt.Errorf("%w: %s", err, output)
		}
	}
	_, _, err = all.leader(ctx)
	return all, err
}

func (all servers) stop() {
	for _, s := range all {
		_ = s.Process.Kill() // It may have been killed already.
		_ = s.Wait()
	}
}

// leader waits for one.
func (all servers) leader(ctx context.Context) (index int, term uint64, err error) {
	for i, began := 0, time.Now(); time.Since(began) < 30*time.Second && pause(ctx, 20*time.Millisecond); i = (i + 1) % len(all) {
		c, err := dial(all[i].address)
		if err != nil {
			return 0, 0, err
		}
		asking, cancel := context.WithTimeout(ctx, time.Second)
		status, err := c.Status(asking, all[i].address)
		cancel()
		c.Close()
		if err == nil && status.Leader == status.Header.MemberId {
			return i, status.RaftTerm, nil
		}
	}
	return 0, 0, errors.New("no server leads")
}

// usage returns the CPU that they have used together, and the most memory that any has had.
func (all servers) usage() (seconds float64, megabytes uint64) {
	for _, s := range all {
		if p, err := procfs.NewProc(s.Process.Pid); err == nil { // One that has ended counts for nothing.
			stat, _ := p.Stat()
			status, _ := p.NewStatus()
			seconds, megabytes = seconds+stat.CPUTime(), max(megabytes, status.VmHWM>>20)
		}
	}
	return seconds, megabytes
}

// embedded is one etcd server, with its defaults but for the quota and the logging.
type embedded struct {
	Host, Dir, Cluster string        `arg:""`
	Election           time.Duration `arg:""`
}

func (e *embedded) Run(ctx context.Context) error {
	c := embed.NewConfig()
	clients, peers := []url.URL{{Scheme: "http", Host: e.Host + ":7379"}}, []url.URL{{Scheme: "http", Host: e.Host + ":7380"}}
	c.Name, c.Dir, c.InitialCluster = e.Host, e.Dir, e.Cluster
	c.ListenClientUrls, c.AdvertiseClientUrls, c.ListenPeerUrls, c.AdvertisePeerUrls = clients, clients, peers, peers
	c.ElectionMs = uint(e.Election.Milliseconds())
	c.TickMs = c.ElectionMs / 10
	c.QuotaBackendBytes, c.LogLevel = 8<<30, "error"
	c.WarningApplyDuration, c.WarningUnaryRequestDuration = time.Minute, time.Minute
	etcd, err := embed.StartEtcd(c)
	if err != nil {
		return err
	}
	select {
	case err = <-etcd.Err():
	case <-ctx.Done():
	}
	return err
}
