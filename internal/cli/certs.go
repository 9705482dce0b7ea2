package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path/filepath"
	"time"

	"tenure/internal/certs"
)

type certsCommands struct {
	Dir      string        `default:"certs" placeholder:"DIR" help:"Where the authority and the certificates are kept (default: ${default})."`
	Hosts    []string      `placeholder:"HOST" help:"A server's names and addresses besides loopback, for curl and grpcurl to verify (default: those of the certificate that is renewed)."`
	Lifetime time.Duration `default:"8760h" help:"How long a certificate is good for."`

	Init  certsInit  `cmd:"" default:"withargs" help:"Make an authority, and certificates for the servers, an operator and a reader."`
	Issue certsIssue `cmd:"" help:"Make or renew certificates for a role."`
}

type certsInit struct {
	Nodes []string `placeholder:"NAME" help:"Also make certificates for these nodes."`
}

func (c *certsInit) Run(p *program) error {
	flags := &p.Certificates
	authority, err := certs.NewAuthority(flags.authorityDir())
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s already has an authority; `tenure certs issue` makes more certificates from it", flags.Dir)
	} else if err != nil {
		return err
	}
	var wanted []issued
	for _, role := range []certs.Role{certs.Server, certs.Operator, certs.Reader} {
		wanted = append(wanted, issued{role, string(role), filepath.Join(flags.Dir, string(role))})
	}
	if err := flags.issue(p, authority, append(wanted, flags.place(certs.Node, c.Nodes)...)); err != nil {
		return err
	}
	p.say("\nPass a directory as --certs. Keep %s private: it is needed only to issue more, as with", flags.authorityDir())
	p.say("  tenure certs issue node NAME --dir %s", flags.Dir)
	return nil
}

type certsIssue struct {
	Role  certs.Role `arg:"" enum:"server,operator,node,reader" help:"One of ${enum}."`
	Names []string   `arg:"" name:"name" help:"A node may act only under the name in its certificate."`
}

func (c *certsIssue) Run(p *program) error {
	flags := &p.Certificates
	authority, err := certs.OpenAuthority(flags.authorityDir())
	if err != nil {
		return fmt.Errorf("%w; give --dir, or make one with `tenure certs init`", err)
	}
	return flags.issue(p, authority, flags.place(c.Role, c.Names))
}

type issued struct {
	Role certs.Role `json:"role"`
	Name string     `json:"name"`
	Dir  string     `json:"dir"`
}

func (c *certsCommands) authorityDir() string { return filepath.Join(c.Dir, "authority") }

// place gives each name a directory. A name may have a slash in it, and must not lead out of Dir.
func (c *certsCommands) place(role certs.Role, names []string) (wanted []issued) {
	for _, name := range names {
		wanted = append(wanted, issued{role, name, filepath.Join(c.Dir, string(role)+"-"+url.PathEscape(name))})
	}
	return wanted
}

// hostsFor keeps a renewed server's hosts unless it is told others: those of its own certificate, or else of the one
// that the servers were given to share. Tenure ignores hosts, so only its callers over HTTP would notice their loss.
func (c *certsCommands) hostsFor(w issued) []string {
	if len(c.Hosts) > 0 || w.Role != certs.Server {
		return c.Hosts
	}
	if hosts, err := certs.HostsIn(w.Dir); err == nil {
		return hosts
	}
	hosts, _ := certs.HostsIn(filepath.Join(c.Dir, string(certs.Server)))
	return hosts
}

func (c *certsCommands) issue(p *program, authority *certs.Authority, wanted []issued) error {
	t := newTable("ROLE", "NAME", "DIRECTORY")
	for _, w := range wanted {
		if err := authority.Issue(w.Dir, certs.Request{Role: w.Role, Name: w.Name, Hosts: c.hostsFor(w), Lifetime: c.Lifetime}); err != nil {
			return err
		}
		t.add(w.Role, w.Name, w.Dir)
	}
	return p.print(map[string]any{"certificates": wanted}, t)
}
