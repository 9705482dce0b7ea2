package cli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"tenure/client"
	"tenure/internal/cli/etcdimport"
)

type etcdCommands struct {
	Import etcdImport `cmd:"" help:"Copy the keys under a prefix from a running etcd, with their leases."`
	Open   etcdOpen   `cmd:"" help:"Let the locks under some prefixes be used again, after a restore or an accepted loss."`
}

type etcdImport struct {
	Prefix string     `arg:"" help:"Which keys, as in /service/orders/. Without the last slash, /service/orders-eu/ would come too."`
	From   etcdSource `embed:""`
	To     string     `required:"" placeholder:"HOST:PORT" help:"The --etcd-listen address of any of Tenure's servers."`
	// Unlike other flags this has no TENURE_* variable, which could be left over from another import than the one meant.
	Overwrite bool `env:"-" help:"Also replace the keys that differ in Tenure or were deleted there, and delete those that etcd lacks. Never those of a live client."`
	DryRun    bool `help:"Only say what would be done."`
}

// An etcdSource is the flags that say how to reach an etcd.
type etcdSource struct {
	From         string `required:"" placeholder:"URL" help:"Any member of etcd, as http://HOST:PORT or https://HOST:PORT."`
	FromCacert   string `placeholder:"FILE" help:"The authority of etcd's certificate (default: the system's)."`
	FromCert     string `placeholder:"FILE" and:"from-cert" help:"A certificate to show to etcd."`
	FromKey      string `placeholder:"FILE" and:"from-cert" help:"Its key."`
	FromUser     string `placeholder:"NAME" help:"A user of etcd, if it has passwords."`
	FromPassword string `placeholder:"PASSWORD" help:"That user's password, which is better given as a variable."`
}

// Validate guesses no port, since --etcd-listen has none by default. gRPC's guess would be 443.
func (c *etcdImport) Validate() error {
	if _, port, _ := net.SplitHostPort(c.To); c.To != "" && (port == "" || strings.Contains(c.To, "/")) {
		return fmt.Errorf("--to is %q; give HOST:PORT, such as 127.0.0.1:2379, and not a URL", c.To)
	}
	return nil
}

func (c *etcdImport) Run(ctx context.Context, p *program) error {
	source, err := c.From.read(ctx, p, c.Prefix)
	if err != nil {
		return fmt.Errorf("read etcd at %s: %w\nCheck --from, and the flags that begin with it", c.From.From, err)
	}
	if len(source.Keys) == 0 {
		return fmt.Errorf("etcd has no key that begins with %q; `etcdctl get --prefix --keys-only ''` lists them", c.Prefix)
	}
	to, err := c.dial(p)
	if err != nil {
		return err
	}
	defer to.Close()
	plan, err := to.Plan(ctx, source)
	if err == nil {
		err = to.CheckIsTenure(ctx)
	}
	if err != nil {
		return fmt.Errorf("read Tenure at %s: %w\nCheck --to and --certs, and that the server has --etcd-listen", c.To, err)
	}
	if err := c.permit(plan); err != nil {
		return err
	}
	if !c.DryRun {
		if plan, err = to.Import(ctx, source, c.permit); err != nil {
			return fmt.Errorf("%w\nThe import is not complete, so move no client yet. It is safe to run the same command again", err)
		}
	}
	return p.print(plan.Tally(), c.describe(source, plan.Tally()))
}

func (c *etcdImport) dial(p *program) (_ *etcdimport.Endpoint, err error) {
	var security *tls.Config
	if p.Certs != "" {
		if security, err = client.LoadTLS(p.Certs); err != nil {
			return nil, err
		}
	}
	return etcdimport.Dial(c.To, security, p.Timeout)
}

func (c *etcdImport) permit(plan *etcdimport.Plan) error {
	if keys := plan.InUse(); len(keys) > 0 {
		return fmt.Errorf("nothing was done: a client of Tenure holds %s on a lease of its own%s\n"+
			"If it has moved, there is nothing left to import. Otherwise stop it, and wait for its lease to end. "+
			"An earlier import's copy of a lease that has since ended in etcd looks the same, and ends by itself", count(len(keys), "key"), someOf(keys))
	}
	if keys := plan.Overwritten(); len(keys) > 0 && !c.Overwrite {
		return fmt.Errorf("nothing was done: Tenure has %s that etcd lacks, or has otherwise or in another order%s\n"+
			"If nothing uses this prefix in Tenure yet, give --overwrite", count(len(keys), "key"), someOf(keys))
	}
	if keys := plan.Revived; len(keys) > 0 && !c.Overwrite {
		return fmt.Errorf("nothing was done: Tenure lacks %s of a prefix that an earlier import has finished. A client may have deleted them, or their leases may have ended%s\n"+
			"If nothing uses this prefix in Tenure yet, give --overwrite", count(len(keys), "key"), someOf(keys))
	}
	return nil
}

// someOf lists the first few keys, each on a line of its own.
func someOf(keys []*mvccpb.KeyValue) (text string) {
	for _, kv := range keys[:min(maxNamed, len(keys))] {
		text += fmt.Sprintf("\n  %q", kv.Key)
	}
	if len(keys) > maxNamed {
		text += fmt.Sprintf("\n  and %d more", len(keys)-maxNamed)
	}
	return text
}

func (c *etcdImport) describe(source etcdimport.Source, t etcdimport.Tally) string {
	verb := "Imported"
	if c.DryRun {
		verb = "Would import"
	}
	text := fmt.Sprintf("%s %s under %q, as of etcd's revision %d: %d created, %d replaced and %d already there; %d deleted.",
		verb, count(len(source.Keys), "key"), c.Prefix, source.Revision, t.Created, t.Replaced, t.Unchanged, t.Deleted)
	if t.Leases > 0 {
		text += fmt.Sprintf("\nSome are on leases (%d). Each has its whole ttl from now, the longest %d s, and then ends unless its client has moved here.", t.Leases, t.LongestTTL)
	}
	return text
}

func (s *etcdSource) read(ctx context.Context, p *program, prefix string) (source etcdimport.Source, err error) {
	address, security, err := s.endpoint()
	if err != nil {
		return source, err
	}
	from, err := etcdimport.Dial(address, security, p.Timeout)
	if err != nil {
		return source, err
	}
	defer from.Close()
	if s.FromUser != "" {
		if err := from.LogIn(ctx, s.FromUser, s.FromPassword); err != nil {
			return source, err
		}
	}
	return from.Source(ctx, []byte(prefix))
}

// endpoint returns etcd's HOST:PORT, and nil for plain text.
func (s *etcdSource) endpoint() (string, *tls.Config, error) {
	scheme, address, _ := strings.Cut(strings.TrimSuffix(s.From, "/"), "://")
	switch _, port, _ := net.SplitHostPort(address); {
	case scheme == "https":
		security, err := s.security()
		return address, security, err
	case scheme != "http":
		return "", nil, errors.New("it must begin with http:// or https://")
	case s.FromCacert != "" || s.FromCert != "":
		return "", nil, errors.New("certificates need https://")
	case port == "":
		return "", nil, errors.New("it has no port; etcd's is usually 2379")
	}
	return address, nil, nil
}

func (s *etcdSource) security() (*tls.Config, error) {
	config := new(tls.Config)
	if s.FromCacert != "" {
		text, err := os.ReadFile(s.FromCacert)
		if err != nil {
			return nil, err
		}
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("%s has no certificate", s.FromCacert)
		}
	}
	if s.FromCert != "" {
		cert, err := tls.LoadX509KeyPair(s.FromCert, s.FromKey)
		if err != nil {
			return nil, err
		}
		config.Certificates = []tls.Certificate{cert}
	}
	return config, nil
}
