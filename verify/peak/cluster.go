//go:build linux

package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	pb "tenure/api/tenure/v1"
	"tenure/verify/lab/process"
)

type cluster struct {
	tenure  string
	servers []*server
	founded *pb.StatusResponse
}

type server struct {
	*process.Process
	name, host, log string
}

func (s *server) address() string { return s.host + ":17400" }

// startCluster returns a cluster to stop even if it fails.
func startCluster(o *options, dir string) (*cluster, error) {
	c := &cluster{tenure: o.Tenure}
	cores := process.Cores()
	confine := o.ServerCores > 0 && len(cores) > o.Servers*o.ServerCores
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(256))
	found := []string{"cluster", "init"}
	for i := 1; i <= o.Servers; i++ {
		s := &server{name: fmt.Sprint("s", i), host: fmt.Sprint(subnet, i)}
		s.log = filepath.Join(cmp.Or(o.Profiles, dir), s.name+".log")
		var own []int
		if confine {
			own, cores = cores[:o.ServerCores], cores[o.ServerCores:]
		}
		c.servers = append(c.servers, s)
		if err := s.start(o.Tenure, dir, own); err != nil {
			return c, err
		}
		found = append(found, s.address())
	}
	process.ConfineSelf(cores)
	_, err := c.command(found...)
	if err == nil {
		c.founded, err = c.status()
	}
	return c, err
}

func (s *server) start(tenure, dir string, cores []int) error {
	log, err := os.Create(s.log)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(tenure, "serve", "--name", s.name, "--zone", s.name, "--data-dir", filepath.Join(dir, s.name), "--listen", s.address())
	cmd.Stderr = log
	if s.Process, err = process.Start(cmd, cores); err != nil {
		return err
	}
	for began := time.Now(); s.Running() && time.Since(began) < time.Minute; time.Sleep(20 * time.Millisecond) {
		if _, err := s.get("/metrics"); err == nil {
			return nil
		}
	}
	said, _ := os.ReadFile(s.log)
	return fmt.Errorf("server %s did not start: %s", s.name, said)
}

func (c *cluster) stop() {
	for _, s := range c.servers {
		if s.Running() {
			s.Signal(os.Kill)
			<-s.Exited()
		}
	}
}

func (c *cluster) command(args ...string) ([]byte, error) {
	var said bytes.Buffer
	cmd := exec.Command(c.tenure, args...)
	cmd.Env, cmd.Stderr = []string{"TENURE_SERVERS=" + c.servers[0].address()}, &said
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%v: %w: %s", cmd, err, &said)
	}
	return out, nil
}

func (c *cluster) status() (*pb.StatusResponse, error) {
	out, err := c.command("cluster", "status", "--json")
	if err != nil {
		return nil, err
	}
	status := new(pb.StatusResponse)
	return status, protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(out, status)
}

// follower deals the followers out by number.
func (c *cluster) follower(n int) string {
	var followers []string
	for _, s := range c.servers {
		if s.name != c.founded.Leader {
			followers = append(followers, s.address())
		}
	}
	return followers[n%len(followers)]
}

func (c *cluster) keptItsLeader() error {
	now, err := c.status()
	if err != nil || now.Term == c.founded.Term {
		return err
	}
	var accusations strings.Builder
	for _, s := range c.servers {
		said, _ := os.ReadFile(s.log)
		for line := range bytes.Lines(said) {
			if bytes.Contains(line, []byte("accused")) {
				accusations.Write(line)
			}
		}
	}
	return fmt.Errorf("the term went from %d to %d\n%s", c.founded.Term, now.Term, &accusations)
}

func (s *server) get(path string) ([]byte, error) {
	response, err := http.Get("http://" + s.host + ":17402" + path)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s of %s: %s", path, s.name, response.Status)
	}
	return io.ReadAll(response.Body)
}

// A cost is by how much a server's metrics have risen.
type cost struct {
	server string
	rises  map[string]float64
}

func (c cost) add(s *server, sign float64) error {
	text, err := s.get("/metrics")
	for line := range strings.Lines(string(text)) {
		var name string
		var value float64
		if _, err := fmt.Sscan(line, &name, &value); err == nil {
			c.rises[name] += sign * value
		}
	}
	return err
}

func (c cost) per(writes int64) string {
	each := func(name string) float64 { return c.rises[name] / float64(writes) }
	return fmt.Sprintf("%s, for each write: %.2f µs of CPU, %.2f of the loop, %.2f of the log, %.0f bytes, %.1f objects", c.server,
		1e6*each("process_cpu_seconds_total"), 1e6*each("tenure_loop_turn_seconds_sum"), 1e6*each("tenure_log_sync_seconds_sum"),
		each("go_memstats_alloc_bytes_total"), each("go_memstats_mallocs_total"))
}

func (c *cluster) measure(d time.Duration, profiles string) ([]cost, error) {
	costs := make([]cost, len(c.servers))
	return costs, forEach(c.servers, func(i int) error {
		s := c.servers[i]
		costs[i] = cost{s.name, map[string]float64{}}
		if s.name == c.founded.Leader {
			costs[i].server = "leader"
		}
		err := costs[i].add(s, -1)
		if profiles == "" {
			time.Sleep(d)
		} else {
			to := filepath.Join(profiles, costs[i].server)
			err = errors.Join(err, s.profile(fmt.Sprint("profile?seconds=", int(d.Seconds())), to+".cpu"), s.profile("allocs", to+".allocs"))
		}
		return errors.Join(err, costs[i].add(s, +1))
	})
}

func (s *server) profile(kind, path string) error {
	profile, err := s.get("/debug/pprof/" + kind)
	return errors.Join(err, os.WriteFile(path, profile, 0o644))
}
