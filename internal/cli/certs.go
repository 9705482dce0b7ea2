package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/certs"
)

type certsCommands struct {
	Dir      string   `default:"certs" placeholder:"DIR" help:"Where the authority and the certificates are kept (default: ${default})."`
	Hosts    []string `type:"names" placeholder:"HOST" help:"A server's names and addresses besides loopback, for curl and grpcurl to verify (default: those of the certificate that is renewed)."`
	Lifetime lifetime `default:"365d" help:"How long a certificate is good for, such as 12h or 90d."`

	Init  certsInit  `cmd:"" default:"withargs" help:"Make an authority, and certificates for the servers and an operator. With --prefix or --all-shards, make one for a reader too."`
	Issue certsIssue `cmd:"" help:"Make or renew certificates for a role."`
	Ban   certsBan   `cmd:"" help:"Cut off the certificates of one role and name, and end their connections."`
	Unban certsUnban `cmd:"" help:"Lift a ban."`
	Bans  certsBans  `cmd:"" help:"List the bans."`

	BackupKey certsBackupKey `cmd:"" help:"Make the key with which backups are encrypted, as backup.key in --dir."`
}

type lifetime time.Duration

func (l *lifetime) UnmarshalText(text []byte) error {
	d, err := parseDuration(string(text))
	switch {
	case err != nil:
		return err
	case d < time.Second: // A certificate's dates are in whole seconds.
		return fmt.Errorf("a certificate that is good for %s would have expired already; the lifetime must be positive, and at least 1s", text)
	}
	*l = lifetime(d)
	return nil
}

// A scope is the flags that say which shards a node's or a reader's certificate is for.
type scope struct {
	Prefix []string `type:"whole" placeholder:"PREFIX" help:"Keep a node or a reader to the shards that start with this, or the role etcd to such keys. Repeat it for several, since a comma is part of the prefix (default: those of the certificate that is renewed)."`
	// AllShards gains one certificate for every team's shards. It is off because its owner may then take or read any of them. Turn it on for
	// monitoring, or in a cluster that one team has to itself. See journal/serving/teams.md.
	AllShards bool `help:"Let a node or a reader reach every shard."`
}

func (s scope) stated() bool { return len(s.Prefix) > 0 || s.AllShards }

type certsInit struct {
	Nodes []string `type:"names" placeholder:"NAME" help:"Also make certificates for these nodes."`
	scope
}

func (c *certsInit) Run(p *program) error {
	flags := &p.Certificates
	var wanted []order
	roles := []certs.Role{certs.Server, certs.Operator}
	if c.stated() {
		roles = append(roles, certs.Reader)
	}
	for _, role := range roles {
		wanted = append(wanted, order{Role: role, Name: string(role), Dir: filepath.Join(flags.Dir, string(role))})
	}
	wanted = append(wanted, flags.place(certs.Node, c.Nodes)...)
	if err := flags.confine(wanted[2:], c.scope); err != nil { // The reader and the nodes.
		return err
	}
	if err := flags.refuseUsed(); err != nil {
		return err
	}
	authority, err := certs.NewAuthority(flags.authorityDir())
	if err != nil {
		return err
	}
	if err := flags.issue(p, authority, wanted); err != nil {
		return err
	}
	p.say("\nPass a directory as --certs. Keep %s private: it is needed only to issue more, as with", flags.authorityDir())
	p.say("  tenure certs issue server NAME --dir %s    (one for each, so that it can be banned alone)", flags.Dir)
	p.say("  tenure certs issue node NAME --prefix PREFIX --dir %s", flags.Dir)
	p.say("  tenure certs issue reader prometheus --all-shards --dir %s", flags.Dir)
	return nil
}

// refuseUsed keeps a new authority out of a folder that has had one, which may since have been moved somewhere safe.
// Its keys would be replaced, at once or at their renewal, by ones that no running server trusts.
func (c *certsCommands) refuseUsed() error {
	if certs.Occupied(c.authorityDir()) {
		return fmt.Errorf("%s already has an authority; `tenure certs issue` makes more certificates from it", c.Dir)
	}
	entries, err := os.ReadDir(c.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if dir := filepath.Join(c.Dir, entry.Name()); certs.Occupied(dir) {
			return fmt.Errorf("%s already has a key or a certificate. To issue more, put their authority back at %s; for a new authority, give another --dir", dir, c.authorityDir())
		}
	}
	return nil
}

type certsIssue struct {
	Role  certs.Role `arg:"" enum:"server,operator,node,reader,backup,etcd" help:"One of ${enum}."`
	Names []string   `arg:"" type:"names" name:"name" help:"A node may act only under the name in its certificate."`
	scope
}

func (c *certsIssue) Run(p *program) error {
	flags := &p.Certificates
	authority, err := certs.OpenAuthority(flags.authorityDir())
	if err != nil {
		return fmt.Errorf("%w; put it back if it was moved, give --dir, or make a first one with `tenure certs init`", err)
	}
	wanted := flags.place(c.Role, c.Names)
	if err := flags.confine(wanted, c.scope); err != nil {
		return err
	}
	if err := flags.issue(p, authority, wanted); err != nil {
		return err
	}
	if len(c.Prefix) > 0 && c.Role != certs.Etcd {
		p.warnOfOlder(flags.issuedSoFar())
	}
	return nil
}

// An order is a certificate to be issued.
type order struct {
	Role     certs.Role  `json:"role"`
	Name     string      `json:"name"`
	Dir      string      `json:"dir"`
	Prefixes pb.Prefixes `json:"prefixes,omitempty"`
}

func (c *certsCommands) authorityDir() string { return filepath.Join(c.Dir, "authority") }

// place gives each name a directory. A name may have a slash in it, and must not lead out of Dir.
func (c *certsCommands) place(role certs.Role, names []string) (wanted []order) {
	for _, name := range names {
		wanted = append(wanted, order{Role: role, Name: name, Dir: filepath.Join(c.Dir, string(role)+"-"+url.PathEscape(name))})
	}
	return wanted
}

// confine settles the prefixes of each order, and checks them all before any is issued.
func (c *certsCommands) confine(wanted []order, s scope) error {
	if len(s.Prefix) > 0 && s.AllShards {
		return errors.New("give --prefix or --all-shards, not both")
	}
	for i := range wanted {
		if err := wanted[i].confine(s); err != nil {
			return err
		}
		if err := c.request(wanted[i]).Validate(); err != nil {
			return err
		}
	}
	return nil
}

// confine settles an order's prefixes. It never lets a renewal widen a certificate unasked.
func (o *order) confine(s scope) error {
	if s.stated() || !o.Role.TakesPrefixes() {
		o.Prefixes = s.Prefix
		return nil
	}
	const ask = "give --prefix PREFIX, or --all-shards"
	switch last, err := certs.Inspect(o.Dir); {
	case err == nil && last.ImpliesAll:
		return fmt.Errorf("the last certificate of %v reaches every shard, and does not show that this was asked for; %s", last, ask)
	case err == nil:
		o.Prefixes = last.Prefixes()
	case !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w, so its prefixes cannot be kept; %s", err, ask)
	case o.Role == certs.Etcd:
		return fmt.Errorf("say which keys %s %s may use: give --prefix PREFIX, or --all-shards for every key", o.Role, o.Name)
	default:
		return fmt.Errorf("say which shards %s %s may reach: %s", o.Role, o.Name, ask)
	}
	return nil
}

func (c *certsCommands) request(o order) certs.Request {
	return certs.Request{Role: o.Role, Name: o.Name, Prefixes: o.Prefixes, Hosts: c.hostsFor(o), Lifetime: time.Duration(c.Lifetime)}
}

// hostsFor keeps a renewed server's hosts unless it is told others: those of its own certificate, or else of the one
// that the servers were given to share. Tenure ignores hosts, so only its callers over HTTP would notice their loss.
func (c *certsCommands) hostsFor(o order) []string {
	if len(c.Hosts) > 0 || o.Role != certs.Server {
		return c.Hosts
	}
	if last, err := certs.Inspect(o.Dir); err == nil {
		return last.Hosts
	}
	shared, _ := certs.Inspect(filepath.Join(c.Dir, string(certs.Server)))
	return shared.Hosts
}

func (c *certsCommands) issue(p *program, authority *certs.Authority, wanted []order) error {
	t := newTable("ROLE", "NAME", "DIRECTORY", "FOR")
	for _, o := range wanted {
		if last, err := certs.Inspect(o.Dir); err == nil && !o.Prefixes.Include(last.Prefixes()) {
			p.say("The last certificate of %v is for %v, and works until it expires. Once the new one is in use, end it with\n  tenure certs ban %[1]v --older-than %[3]s",
				last, last.Prefixes(), o.Dir)
		}
		if err := authority.Issue(o.Dir, c.request(o)); err != nil {
			return err
		}
		t.add(o.Role, o.Name, o.Dir, o.Prefixes)
	}
	return p.print(map[string]any{"certificates": wanted}, t)
}

// issuedSoFar returns the certificates that are kept in Dir.
func (c *certsCommands) issuedSoFar() (all []certs.Issued) {
	entries, _ := os.ReadDir(c.Dir)
	for _, entry := range entries {
		if issued, err := certs.Inspect(filepath.Join(c.Dir, entry.Name())); err == nil {
			all = append(all, issued)
		}
	}
	return all
}

// warnOfOlder warns of nodes' certificates that still cover every shard, in a cluster that teams have come to share.
func (p *program) warnOfOlder(all []certs.Issued) {
	wide := slices.DeleteFunc(all, func(c certs.Issued) bool { return c.Role != certs.Node || !c.Prefixes().All() })
	if len(wide) > 0 {
		p.say("warning: %s can still take any shard, such as %v. Issue each a certificate with --prefix.", count(len(wide), "node"), wide[0])
	}
}
