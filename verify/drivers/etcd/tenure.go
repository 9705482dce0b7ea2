package main

import (
	"context"
	"fmt"
	"net/netip"
	"os/exec"
	"slices"

	"tenure/verify/history"
	"tenure/verify/lab/driver"
	"tenure/verify/lab/system"
)

// onTenure is this driver's nodes on Tenure's servers. Tenure's own driver starts, watches and reshapes those.
type onTenure struct {
	system.System
	nodes *cluster
}

// tenuresEtcdPort is counted from a server's address. The lab gives each server three ports, so its status page yields this one.
const tenuresEtcdPort = 2

func openOnTenure(settings system.Settings) (system.System, error) {
	nodes, err := newCluster(settings, tenuresEtcdPort)
	if err != nil {
		return nil, err
	}
	settings.Style = ""
	servers, err := driver.Tenure.Open(settings)
	return &onTenure{System: servers, nodes: nodes}, err
}

// serveEither tells from the flags which server is meant.
func serveEither(args []string) int {
	if slices.Contains(args, "--etcd-listen") {
		return driver.Tenure.Serve(args)
	}
	return serve(args)
}

func (t *onTenure) Command(s system.Server) (*exec.Cmd, error) {
	cmd, err := t.System.Command(s)
	if err == nil {
		anyPort := netip.AddrPortFrom(s.Address.Addr(), 0)
		cmd.Args = append(cmd.Args, "--etcd-listen", portAfter(s.Address, tenuresEtcdPort).String(), "--http-listen", anyPort.String())
	}
	return cmd, err
}

func (t *onTenure) Connect(host system.Host) (system.Node, error) { return t.nodes.Connect(host) }

func (t *onTenure) Dial(address string) (system.Contact, error) {
	own, err := t.System.Dial(address)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	keys, err := t.nodes.Dial(shifted(address, tenuresEtcdPort))
	return &twoContacts{Contact: own, keys: keys}, err
}

// twoContacts probes a server through etcd's API, which is where the nodes' keys are.
type twoContacts struct {
	system.Contact
	keys system.Contact
}

func (c *twoContacts) Probe(ctx context.Context, op *history.Op) { c.keys.Probe(ctx, op) }

func (c *twoContacts) Close() {
	c.Contact.Close()
	c.keys.Close()
}
