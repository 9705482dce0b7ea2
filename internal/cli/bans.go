package cli

import (
	"context"
	"fmt"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
	"tenure/internal/network/certs"
)

type banTarget struct {
	Role certs.Role `arg:"" help:"One of node, reader, backup, etcd, operator and server."`
	Name string     `arg:"" help:"The name in the certificate."`
}

type certsBan struct {
	banTarget
	OlderThan string `placeholder:"DIR" help:"Spare the certificate in this directory, which replaces the stolen one, and any later one."`
	// Force gains a ban of a name that Tenure has no trace of. It is off because a mistyped name would leave the stolen key in use. Turn it
	// on for a certificate that was issued elsewhere and has not been used since the servers started. See journal/serving/bans.md.
	Force bool `help:"Ban the name even if Tenure has no trace of it."`
}

func (c *certsBan) Run(ctx context.Context, p *program, o *operator.Operator) (err error) {
	request := &pb.BanRequest{Role: string(c.Role), Name: c.Name}
	switch refusal := pb.CallOf(request).Validate(); {
	case refusal != nil:
		return refusal
	case c.OlderThan != "":
		request.BeforeUnix, err = c.successorBegins()
	case !c.Force:
		err = c.checkKnown(ctx, p, o)
	}
	if err != nil {
		return err
	}
	response, err := o.Cluster.Ban(ctx, request)
	if err != nil {
		return err
	}
	if c.OlderThan != "" {
		p.say("The certificate in %s still works. If that is the stolen one, issue another and ban again.", c.OlderThan)
	}
	if c.Role == certs.Server {
		p.say("Any server that still has such a certificate is cut off until it is given another; `tenure health` shows that.")
	}
	if p.Certs == "" {
		p.say("warning: these servers serve plain text, so the ban has no effect until they are given certificates")
	}
	return p.print(response, fmt.Sprintf("%s %s is banned (%s); `tenure certs unban %[1]s %[2]s` lifts that", c.Role, c.Name, banned(request.BeforeUnix)))
}

func (c *certsBan) successorBegins() (unix int64, err error) {
	successor, err := certs.Inspect(c.OlderThan)
	if err != nil {
		return 0, err
	}
	if successor.Role != c.Role || successor.Name != c.Name {
		return 0, fmt.Errorf("the certificate in %s is that of %v; `tenure certs issue %s %s` makes the one to spare", c.OlderThan, successor, c.Role, c.Name)
	}
	return successor.Certificate.NotBeforeUnix, nil
}

// checkKnown catches a mistyped name, which would leave the stolen key in use.
func (c *certsBan) checkKnown(ctx context.Context, p *program, o *operator.Operator) error {
	for _, known := range p.Certificates.issuedSoFar() {
		if known.Role == c.Role && known.Name == c.Name {
			return nil
		}
	}
	page, err := o.Nodes.List(ctx, &pb.ListNodesRequest{Prefix: c.Name, Limit: 1})
	if err != nil {
		return err
	}
	if c.Role == certs.Node && len(page.Nodes) > 0 && page.Nodes[0].Name == c.Name {
		return nil
	}
	if seen, err := o.Seen(ctx, &pb.SeenRequest{Role: string(c.Role), Name: c.Name}, surveyPatience); seen || err != nil {
		return err
	}
	if c.Role == certs.Server {
		p.say("Servers that share the certificate from `tenure certs init` are all named server.")
	}
	return fmt.Errorf("there is no %s %s that Tenure knows of: no running server has been called by one, and %s has no such certificate. "+
		"Check the role and the name, or give --force to ban it anyway", c.Role, c.Name, p.Certificates.Dir)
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
	return p.print(response, fmt.Sprintf("%s %s is no longer banned", c.Role, c.Name))
}

type certsBans struct{}

func (certsBans) Run(ctx context.Context, p *program, o *operator.Operator) error {
	list, err := o.Cluster.Bans(ctx, &pb.BansRequest{})
	if err != nil {
		return err
	}
	t := newTable("ROLE", "NAME", "BY", "CERTIFICATES")
	for _, b := range list.Bans {
		t.add(b.Role, legible(b.Name), legible(b.By), banned(b.BeforeUnix))
	}
	return p.print(list, t)
}

// legible quotes a name that a terminal would act on.
func legible(name string) string {
	if pb.ValidLine("name", name) != nil {
		return fmt.Sprintf("%q", name)
	}
	return name
}
