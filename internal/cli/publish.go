package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/cli/operator"
)

// publishEvery is well inside the seconds for which a newcomer is a learner, so it is published
// before any old server can be switched off.
const publishEvery = 500 * time.Millisecond

type clusterPublish struct {
	File      string `placeholder:"PATH" help:"Write the addresses here, one a line, for nodes that use file:PATH or a URL."`
	HostsFile string `placeholder:"PATH" help:"Write the IP addresses here as in /etc/hosts, for dnsmasq's --hostsdir or --addn-hosts."`
	DNSName   string `default:"tenure.internal" placeholder:"NAME" help:"The name that the hosts file gives them (default: ${default})."`
	OnChange  string `placeholder:"COMMAND" help:"A shell command to run after each change, with the addresses in $$TENURE_SERVERS. It is retried until it succeeds."`
	Once      bool   `help:"Publish once, and exit."`
}

func (c *clusterPublish) Validate() error {
	if c.File == "" && c.HostsFile == "" && c.OnChange == "" {
		return errors.New("give --file, --hosts-file or --on-change")
	}
	return nil
}

// Run fails only at first. Later it leaves the last list in place through any trouble, since a list
// that may be stale is worth more to a node than none.
func (c *clusterPublish) Run(ctx context.Context, p *program, o *operator.Operator) error {
	published, err := c.refresh(ctx, p, o, nil)
	if err != nil || c.Once {
		return err
	}
	trouble := narrator{program: p}
	for operator.Pause(ctx, publishEvery) == nil {
		if published, err = c.refresh(ctx, p, o, published); err != nil && ctx.Err() == nil {
			trouble.update("keeping the last list: ", explain(err))
		}
	}
	return nil
}

// refresh publishes the servers if they differ from those published, and returns what now is.
func (c *clusterPublish) refresh(ctx context.Context, p *program, o *operator.Operator, published []string) ([]string, error) {
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return published, err
	}
	addresses := operator.Addresses(status.Servers)
	if slices.Equal(addresses, published) {
		return published, nil
	}
	if err := c.publish(ctx, p, addresses); err != nil {
		return nil, err // Some of it may have been written, so whatever comes next is a change.
	}
	return addresses, p.print(status, fmt.Sprintf("published configuration %d: %s", status.Config, strings.Join(addresses, " ")))
}

func (c *clusterPublish) publish(ctx context.Context, p *program, addresses []string) error {
	if c.File != "" {
		if err := client.WriteServers(c.File, addresses); err != nil {
			return err
		}
	}
	if c.HostsFile != "" {
		if err := c.writeHosts(ctx, addresses); err != nil {
			return err
		}
	}
	if c.OnChange == "" {
		return nil
	}
	command := exec.CommandContext(ctx, "sh", "-c", c.OnChange)
	command.Env = append(os.Environ(), "TENURE_SERVERS="+strings.Join(addresses, ","))
	command.Stdout = p.stderr
	command.Stderr = p.stderr
	if err := command.Run(); err != nil {
		return fmt.Errorf("--on-change: %w", err)
	}
	return nil
}

// writeHosts leaves out a server whose name does not resolve, as one being replaced may not.
func (c *clusterPublish) writeHosts(ctx context.Context, addresses []string) error {
	var lines []string
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address)
		ips, _ := net.DefaultResolver.LookupHost(ctx, host)
		for _, ip := range ips {
			lines = append(lines, ip+" "+c.DNSName+"\n")
		}
	}
	if lines == nil {
		return fmt.Errorf("none of %v resolves to an IP address", addresses)
	}
	slices.Sort(lines)
	// dnsmasq ignores names that end in a tilde, so it never reads half of a file.
	// The name is this process's own, or another could rename what this one has only begun.
	next := c.HostsFile + "." + rand.Text()[:8] + "~"
	defer os.Remove(next)
	if err := os.WriteFile(next, []byte(strings.Join(slices.Compact(lines), "")), 0o644); err != nil {
		return err
	}
	return os.Rename(next, c.HostsFile)
}
