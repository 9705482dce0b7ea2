package lab

import (
	"context"
	"fmt"
	"net/netip"

	"tenure/client"
	"tenure/verify/lab/flood"
)

type floodCommand struct {
	Kind        string         `arg:"" enum:"${floods}" help:"One of ${enum}; see workloads/SCHEMA.md."`
	Server      netip.AddrPort `arg:"" help:"The address of a server of your own."`
	Certs       string         `type:"path" placeholder:"DIR" help:"A reader's certificate; for the floods of a node, that of one named flood."`
	From        netip.Addr     `placeholder:"IP" help:"The address to send from."`
	Connections int            `placeholder:"N" help:"How many connections to keep open (default: the kind's own number)."`
}

func (c *floodCommand) Run(ctx context.Context) (err error) {
	f := flood.Flood{Kind: c.Kind, Server: c.Server, From: c.From, Connections: c.Connections}
	if c.Certs != "" {
		if f.TLS, err = client.LoadTLS(c.Certs); err != nil {
			return err
		}
	}
	result, err := f.Run(ctx)
	if err != nil {
		return err
	}
	fmt.Println(result)
	return nil
}
