//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	pb "tenure/api/tenure/v1"
	"tenure/verify/lab/process"
	"tenure/verify/rig"
)

type cluster struct {
	tenure  string
	servers rig.Cluster
	founded *pb.StatusResponse
}

// startCluster returns a cluster to stop even if it fails.
func startCluster(o *options, dir string) (c *cluster, err error) {
	c = &cluster{tenure: o.Tenure}
	plan := rig.Plan{Program: o.Tenure, Servers: o.Servers, Dir: dir, Logs: o.Profiles}
	plan.Flags = func(s rig.Server) []string { return []string{"--zone", s.Name} }
	cores := process.Cores()
	if o.ServerCores > 0 && len(cores) > o.Servers*o.ServerCores {
		plan.Cores = func() (own []int) {
			own, cores = cores[:o.ServerCores], cores[o.ServerCores:]
			return own
		}
	}
	if c.servers, err = plan.Found(); err != nil {
		return c, err
	}
	process.ConfineSelf(cores)
	c.founded, err = c.status()
	return c, err
}

func (c *cluster) command(args ...string) ([]byte, error) {
	var said bytes.Buffer
	cmd := exec.Command(c.tenure, args...)
	cmd.Env, cmd.Stderr = []string{"TENURE_SERVERS=" + c.servers[0].Address()}, &said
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
		if s.Name != c.founded.Leader {
			followers = append(followers, s.Address())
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
		said, _ := os.ReadFile(s.Log)
		for line := range bytes.Lines(said) {
			if bytes.Contains(line, []byte("accused")) {
				accusations.Write(line)
			}
		}
	}
	return fmt.Errorf("the term went from %d to %d\n%s", c.founded.Term, now.Term, &accusations)
}

func get(s *rig.Member, path string) ([]byte, error) {
	response, err := http.Get("http://" + s.HTTPAddress() + path)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s of %s: %s", path, s.Name, response.Status)
	}
	return io.ReadAll(response.Body)
}

// A cost is by how much a server's metrics have risen.
type cost struct {
	server string
	rises  map[string]float64
}

func (c cost) add(s *rig.Member, sign float64) error {
	text, err := get(s, "/metrics")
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
		costs[i] = cost{s.Name, map[string]float64{}}
		if s.Name == c.founded.Leader {
			costs[i].server = "leader"
		}
		err := costs[i].add(s, -1)
		if profiles == "" {
			time.Sleep(d)
		} else {
			to := filepath.Join(profiles, costs[i].server)
			err = errors.Join(err, saveProfile(s, fmt.Sprint("profile?seconds=", int(d.Seconds())), to+".cpu"), saveProfile(s, "allocs", to+".allocs"))
		}
		return errors.Join(err, costs[i].add(s, +1))
	})
}

func saveProfile(s *rig.Member, kind, path string) error {
	profile, err := get(s, "/debug/pprof/"+kind)
	return errors.Join(err, os.WriteFile(path, profile, 0o644))
}
