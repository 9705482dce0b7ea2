package client

import (
	"cmp"
	"errors"
	"fmt"
	"os/exec"
	"time"

	"tenure/internal/coroner"
)

// Coroner configures the small process, `tenure coroner`, that a Node starts beside its own. If the Node's process
// dies and its machine lives, the coroner releases its leases, and its shards do not wait for the ttl.
//
// It does so once the kernel says that the process has exited, and so has every child that it started after
// Join and that has kept its inherited descriptors; and then it waits for [Config.Margin]. That is safe unless something
// else acts under the leases for longer, such as another process that was given a [Lease.Deadline]. If so, set Off.
//
// The zero value starts one if it can: on Linux, with tenure on the PATH, and with a [Cluster] that has no TLS or
// Dialer, which another process could not use. Otherwise the Log says why not.
type Coroner struct {
	Off bool
	// Program is the tenure program. If it is set, Join fails rather than go without a coroner, and a Dialer is no
	// obstacle: the coroner dials in the ordinary way.
	Program string
	// SkipMargin says that the Margin is only for work that dies with the process, so a death need not be
	// followed by it.
	SkipMargin bool
}

// A coroner that has ended is replaced after this long. One that cannot run then logs no more than an outage does.
const replaceCoronerAfter = logEvery

// coronerProgram returns what to run, or "" if the node goes without.
func (c *Config) coronerProgram() (string, error) {
	if c.Coroner.Off {
		return "", nil
	}
	program, err := c.findCoroner()
	if err != nil {
		return "", c.goWithoutCoroner(err)
	}
	return program, nil
}

// goWithoutCoroner returns the obstacle if a coroner was insisted on, and otherwise logs it.
func (c *Config) goWithoutCoroner(obstacle error) error {
	if c.Coroner.Program != "" {
		return fmt.Errorf("start the coroner: %w", obstacle)
	}
	c.Cluster.log().Info("there is no coroner, so after a crash the node's shards will wait for the ttl", "node", c.Name, "because", obstacle)
	return nil
}

func (c *Config) findCoroner() (string, error) {
	switch {
	case !coroner.Supported:
		return "", errors.New("a coroner needs Linux")
	case c.Cluster.TLS != nil && c.Cluster.Certs == "":
		return "", errors.New("a coroner cannot use Cluster.TLS; set Cluster.Certs")
	case c.Cluster.Dialer != nil && c.Coroner.Program == "":
		return "", errors.New("a coroner cannot use Cluster.Dialer")
	}
	return exec.LookPath(cmp.Or(c.Coroner.Program, "tenure"))
}

// appointCoroner sees that the node has a coroner for as long as it lives. A Node that has ended needs none: it has
// released its leases, or has promised that they will run out.
func (n *Node) appointCoroner(program string) error {
	first, err := n.startCoroner(program)
	if err != nil {
		return n.cfg.goWithoutCoroner(err)
	}
	go func() {
		for err := n.keepTold(first); n.Err() == nil; err = n.replaceCoroner(program) {
			n.cfg.Cluster.log().Warn("the coroner has ended, and will be replaced", "node", n.cfg.Name, "error", err)
		}
	}()
	return nil
}

func (n *Node) startCoroner(program string) (*coroner.Coroner, error) {
	c, err := coroner.Start(n.life, program)
	if err == nil {
		c.Tell(n.Will())
	}
	return c, err
}

// keepTold gives the coroner each new list of servers, and returns how it ended.
func (n *Node) keepTold(c *coroner.Coroner) error {
	for {
		select {
		case <-n.reshaped:
			c.Tell(n.Will())
		case err := <-c.Exited():
			return err
		}
	}
}

func (n *Node) replaceCoroner(program string) error {
	time.Sleep(replaceCoronerAfter)
	c, err := n.startCoroner(program)
	if err != nil {
		return err
	}
	return n.keepTold(c)
}
