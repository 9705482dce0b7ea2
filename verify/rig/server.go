//go:build linux

// Package rig starts real servers on loopback, and cuts the network between them. It knows Tenure only by its command line,
// and judges nothing, so checks that must not share a reading of the promises can still share it.
package rig

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os/exec"
	"sync/atomic"
	"time"

	"tenure/verify/lab/process"
)

// port is not Tenure's usual one, at which a real server on this machine may listen on every address.
const port = 17400

// A Server is where one `tenure serve` listens and keeps its data. It outlasts its processes.
type Server struct{ Name, Host, Dir string }

// Subnets are taken in order from a random one, so a process never has the same twice at once.
var (
	firstSubnet  = rand.N[uint32](subnets)
	subnetsTaken atomic.Uint32
)

const subnets = 250 * 256

// Subnet returns the start of some loopback addresses, which another process on this machine is unlikely to have too.
func Subnet() string {
	n := (firstSubnet + subnetsTaken.Add(1)) % subnets
	return fmt.Sprintf("127.%d.%d.", 1+n/256, n%256)
}

func (s Server) Address() string     { return fmt.Sprint(s.Host, ":", port) }
func (s Server) HTTPAddress() string { return fmt.Sprint(s.Host, ":", port+2) }

// Command returns what runs the server, with any more flags.
func (s Server) Command(program string, flags ...string) *exec.Cmd {
	return exec.Command(program, append([]string{"serve", "--name", s.Name, "--data-dir", s.Dir, "--listen", s.Address()}, flags...)...)
}

// Start runs a server's command on some cores, or on any if there are none. The process dies with ours.
func Start(cmd *exec.Cmd, log io.Writer, cores []int) (*process.Process, error) {
	cmd.Stdout, cmd.Stderr = log, log
	return process.Start(cmd, cores)
}

// AwaitListening returns once the server takes connections, or the context ends.
func (s Server) AwaitListening(ctx context.Context) error {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if conn, err := net.Dial("tcp", s.Address()); err == nil {
			return conn.Close()
		}
	}
	return fmt.Errorf("%s does not listen: %w", s.Name, ctx.Err())
}

// Init returns what founds a cluster at some addresses. It waits for servers that are still starting.
func Init(program string, addresses []string, flags ...string) *exec.Cmd {
	return exec.Command(program, append(append([]string{"cluster", "init", "--timeout=60s"}, flags...), addresses...)...)
}

// Run waits for a command. If that fails, the error has what it printed.
func Run(cmd *exec.Cmd) error {
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", cmd, err, output)
	}
	return nil
}
