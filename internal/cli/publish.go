package cli

import (
	"cmp"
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
	"tenure/internal/lookup"
	"tenure/internal/sleep"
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
	w := publisher{clusterPublish: c, program: p, cluster: o.Cluster, resolver: lookup.System}
	if err := w.refresh(ctx, p.Timeout); err != nil || c.Once {
		return err
	}
	trouble := narrator{program: p}
	for sleep.For(ctx, publishEvery) == nil {
		if err := w.refresh(ctx, publishEvery); err != nil && ctx.Err() == nil {
			trouble.update("keeping the last list: ", explain(err))
		}
	}
	return nil
}

type publisher struct {
	*clusterPublish
	program  *program
	cluster  pb.ClusterServiceClient
	resolver *lookup.Resolver

	status *pb.StatusResponse // The latest.
	// What has been published. There are IP addresses only for a hosts file.
	addresses, ips []string
	missing        []string // The names that did not resolve last time.
}

// refresh publishes the servers if they, or the addresses that their names lead to, differ from those published. Names are
// followed even if the cluster does not answer.
func (w *publisher) refresh(ctx context.Context, lookUpTime time.Duration) error {
	status, unanswered := w.cluster.Status(ctx, &pb.StatusRequest{})
	if unanswered == nil {
		w.status = status
	}
	if w.status == nil {
		return unanswered
	}
	addresses := operator.Addresses(w.status.Servers)
	ips, err := w.resolve(ctx, addresses, lookUpTime)
	if err != nil || slices.Equal(addresses, w.addresses) && slices.Equal(ips, w.ips) {
		return cmp.Or(err, unanswered)
	}
	w.addresses = nil // If only some of it is written, whatever comes next is a change.
	if err := w.publish(ctx, w.program, addresses, ips); err != nil {
		return err
	}
	w.addresses = addresses
	w.ips = ips
	return w.program.print(w.status, fmt.Sprintf("published configuration %d: %s", w.status.Config, strings.Join(addresses, " ")))
}

// resolve leaves out a server whose name has never resolved or no longer exists, as may be so of one that is being replaced.
func (w *publisher) resolve(ctx context.Context, addresses []string, within time.Duration) (ips []string, err error) {
	if w.HostsFile == "" {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	w.resolver.Prepare(addresses...) // So that the first look-ups go side by side.
	var missing []string
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address)
		found, why := w.resolver.Host(ctx, host)
		if failure, ok := errors.AsType[*net.DNSError](why); len(found) == 0 || ok && failure.IsNotFound {
			missing = append(missing, host)
			err = why
			continue
		}
		ips = append(ips, found...)
	}
	if ips == nil {
		return nil, fmt.Errorf("none of %v resolves to an IP address: %w", addresses, err)
	}
	if missing != nil && !slices.Equal(missing, w.missing) {
		w.program.say("the hosts file lacks %s: %v", strings.Join(missing, " "), err)
	}
	w.missing = missing
	slices.Sort(ips)
	return slices.Compact(ips), nil
}

func (c *clusterPublish) publish(ctx context.Context, p *program, addresses, ips []string) error {
	if c.File != "" {
		if err := client.WriteServers(c.File, addresses); err != nil {
			return err
		}
	}
	if c.HostsFile != "" {
		if err := c.writeHosts(ips); err != nil {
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

func (c *clusterPublish) writeHosts(ips []string) error {
	var text []byte
	for _, ip := range ips {
		text = fmt.Appendln(text, ip, c.DNSName)
	}
	// dnsmasq ignores names that end in a tilde, so it never reads half of a file.
	// The name is this process's own, or another could rename what this one has only begun.
	next := c.HostsFile + "." + rand.Text()[:8] + "~"
	defer os.Remove(next)
	if err := os.WriteFile(next, text, 0o644); err != nil {
		return err
	}
	return os.Rename(next, c.HostsFile)
}
