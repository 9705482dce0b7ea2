package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/cli/operator"
	"tenure/internal/network/lookup"
	"tenure/internal/process/plainfile"
)

// publishEvery is well inside the seconds for which a newcomer is a learner, so it is published
// before any old server can be switched off.
const publishEvery = 500 * time.Millisecond

// firstLookUpTime outlasts the system resolver's waits for a dead name server: 5 s for each search domain.
const firstLookUpTime = time.Minute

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
	if !c.Once {
		p.reloadAtSIGHUP(ctx, p.reloadLog()) // Nodes depend on its files, so it outlives its terminal.
	}
	w := publisher{clusterPublish: c, program: p, cluster: o.Cluster, resolver: lookup.Sure}
	w.hook = changeHook{command: c.OnChange, program: p}
	return w.run(ctx)
}

func (w *publisher) run(ctx context.Context) error {
	if err := w.refresh(ctx, firstLookUpTime); err != nil {
		return err
	}
	w.hook.startIfDue(ctx)
	if w.Once {
		return w.hook.finish(<-w.hook.ended)
	}
	trouble := narrator{program: w.program}
	for first, ticks := true, time.Tick(publishEvery); ctx.Err() == nil; {
		var err error
		select {
		case <-ticks:
			err = w.refresh(ctx, publishEvery)
			w.hook.startIfDue(ctx)
		case err = <-w.hook.ended:
			if err = w.hook.finish(err); err != nil && first && ctx.Err() == nil {
				return err
			}
			first = false
		case <-ctx.Done():
		}
		if err != nil && ctx.Err() == nil {
			trouble.update("keeping the last list: ", explain(err))
		}
	}
	if w.hook.running != nil {
		<-w.hook.ended // It is being killed.
	}
	return nil
}

type publisher struct {
	*clusterPublish
	program  *program
	cluster  pb.ClusterServiceClient
	resolver *lookup.Resolver
	hook     changeHook

	status *pb.StatusResponse // The latest.
	// What has been published. There are IP addresses only for a hosts file.
	addresses, ips []string
	missing        []string // The names that did not resolve last time.
}

// refresh writes the files if the servers, or the addresses that their names lead to, differ from those published. Names are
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
	if err := w.write(addresses, ips); err != nil {
		return err
	}
	w.addresses = addresses
	w.ips = ips
	w.hook.due = proto.CloneOf(w.status) // A new one even if only the IP addresses have changed.
	return nil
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

func (c *clusterPublish) write(addresses, ips []string) error {
	if c.File != "" {
		if err := client.WriteServers(c.File, addresses); err != nil {
			return err
		}
	}
	if c.HostsFile != "" {
		return c.writeHosts(ips)
	}
	return nil
}

func (c *clusterPublish) writeHosts(ips []string) error {
	var text []byte
	for _, ip := range ips {
		text = fmt.Appendln(text, ip, c.DNSName)
	}
	return plainfile.Write(c.HostsFile, text, 0o644)
}
