package cli

import (
	"context"
	"fmt"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/certs"
	"tenure/internal/cli/operator"
)

type banTarget struct {
	Role certs.Role `arg:"" help:"One of operator, node, reader and etcd."`
	Name string     `arg:"" help:"The name in the certificate."`
}

type certsBan struct {
	banTarget
	OlderThan string `placeholder:"DIR" help:"Spare the certificate in this directory, which replaces the others, and any later one."`
}

func (c *certsBan) Run(ctx context.Context, p *program, o *operator.Operator) error {
	request := &pb.BanRequest{Role: string(c.Role), Name: c.Name}
	if c.OlderThan != "" {
		successor, err := certs.ReadOwner(c.OlderThan)
		if err != nil {
			return err
		}
		if successor.Role != c.Role || successor.Name != c.Name {
			return fmt.Errorf("the certificate in %s is that of %v; `tenure certs issue %s %s` makes the one to spare", c.OlderThan, successor, c.Role, c.Name)
		}
		request.BeforeUnix = successor.Begins.Unix()
	}
	response, err := o.Cluster.Ban(ctx, request)
	if err != nil {
		return err
	}
	if c.Role == certs.Node {
		c.warnIfUnknown(ctx, p, o)
	}
	return p.print(response, fmt.Sprintf("%s %s is banned (%s); `tenure certs unban %[1]s %[2]s` lifts that", c.Role, c.Name, banned(request.BeforeUnix)))
}

// warnIfUnknown catches a mistyped name, which leaves the leaked key in use. The ban stands, since the node may have yet to register.
func (c *certsBan) warnIfUnknown(ctx context.Context, p *program, o *operator.Operator) {
	page, err := o.Nodes.List(ctx, &pb.ListNodesRequest{Prefix: c.Name, Limit: 1})
	if err == nil && (len(page.Nodes) == 0 || page.Nodes[0].Name != c.Name) {
		p.say("warning: there is no node %s. A ban takes the name in the certificate, as `tenure node list` shows it", c.Name)
	}
}

func banned(beforeUnix int64) string {
	if beforeUnix == 0 {
		return "every certificate"
	}
	return "those valid from before " + time.Unix(beforeUnix, 0).UTC().Format(time.RFC3339)
}

type certsUnban struct{ banTarget }

func (c *certsUnban) Run(ctx context.Context, p *program, o *operator.Operator) error {
	response, err := o.Cluster.Ban(ctx, &pb.BanRequest{Role: string(c.Role), Name: c.Name, Undo: true})
	if err != nil {
		return err
	}
	return p.print(response, fmt.Sprintf("%s %s is not banned", c.Role, c.Name))
}

type certsBans struct{}

func (certsBans) Run(ctx context.Context, p *program, o *operator.Operator) error {
	list, err := o.Cluster.Bans(ctx, &pb.BansRequest{})
	if err != nil {
		return err
	}
	t := newTable("ROLE", "NAME", "BY", "CERTIFICATES")
	for _, b := range list.Bans {
		t.add(b.Role, b.Name, b.By, banned(b.BeforeUnix))
	}
	return p.print(list, t)
}
