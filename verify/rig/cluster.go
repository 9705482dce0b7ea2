//go:build linux

package rig

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"tenure/verify/lab/process"
)

// A Plan describes a cluster in plain text, whose servers are each started once.
type Plan struct {
	Program string
	Servers int
	Dir     string // For the servers' data.
	Logs    string // The folder for their logs, if that is not Dir.

	// These are optional. Each is called once for each server, in order.
	Flags func(Server) []string
	Cores func() []int
}

// A Member is a server of a Cluster.
type Member struct {
	Server
	*process.Process
	Log string // Its path.
}

type Cluster []*Member

// Found starts the servers and founds their cluster. If it fails it leaves nothing running.
func (p Plan) Found() (c Cluster, err error) {
	subnet, addresses := Subnet(), []string{}
	for i := 1; i <= p.Servers; i++ {
		name := fmt.Sprint("s", i)
		m, err := p.start(Server{name, fmt.Sprint(subnet, i), filepath.Join(p.Dir, name)})
		if err != nil {
			c.Stop()
			return nil, err
		}
		c, addresses = append(c, m), append(addresses, m.Address())
	}
	if err := Run(Init(p.Program, addresses)); err != nil {
		c.Stop()
		said, _ := os.ReadFile(c[0].Log) // It only adds to the error.
		return nil, fmt.Errorf("%w\n%s said:\n%s", err, c[0].Name, said)
	}
	return c, nil
}

func (p Plan) start(s Server) (*Member, error) {
	m := &Member{Server: s, Log: filepath.Join(cmp.Or(p.Logs, p.Dir), s.Name+".log")}
	if err := os.MkdirAll(filepath.Dir(m.Log), 0o755); err != nil {
		return nil, err
	}
	log, err := os.Create(m.Log)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	var flags []string
	if p.Flags != nil {
		flags = p.Flags(s)
	}
	var cores []int
	if p.Cores != nil {
		cores = p.Cores()
	}
	m.Process, err = Start(s.Command(p.Program, flags...), log, cores)
	return m, err
}

// Stop kills the servers, and waits until they have gone.
func (c Cluster) Stop() {
	for _, m := range c {
		m.Signal(os.Kill)
		m.Wait()
	}
}
