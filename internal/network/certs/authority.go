package certs

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/process/plainfile"
)

const (
	authorityKeyFile = "ca.key"
	authorityName    = "Tenure authority " // And then some random letters.

	authorityLifetime = 10 * 365 * 24 * time.Hour
	defaultLifetime   = 365 * 24 * time.Hour
	backdating        = time.Hour // So that a machine whose wall clock is behind accepts a new certificate.
)

// An Authority signs certificates. Its directory holds ca.crt and ca.key, and no server needs it.
type Authority struct {
	dir     string
	trusted []byte // All of ca.crt: its own certificate, then any that it is taking over from.
	own     tls.Certificate
}

// NewAuthority makes an authority in dir. It never replaces one: the error is then fs.ErrExist.
func NewAuthority(dir string) (*Authority, error) {
	if _, err := os.Stat(filepath.Join(dir, authorityKeyFile)); !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("make an authority in %s: %w", dir, cmp.Or(err, fs.ErrExist))
	}
	cert, key, err := sign(&x509.Certificate{
		Subject:               pkix.Name{CommonName: authorityName + rand.Text()[:8]},
		NotBefore:             time.Now().Add(-backdating),
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}, nil)
	if err != nil {
		return nil, err
	}
	if err := writeFiles(dir, file{AuthorityFile, cert, public}, file{authorityKeyFile, key, secret}); err != nil {
		return nil, err
	}
	return OpenAuthority(dir)
}

// Occupied reports whether dir has any of the files of an authority or a certificate.
func Occupied(dir string) bool {
	return slices.ContainsFunc([]string{AuthorityFile, authorityKeyFile, CertFile, KeyFile}, func(name string) bool {
		_, err := os.Lstat(filepath.Join(dir, name))
		return err == nil
	})
}

// OpenAuthority opens the authority in dir.
func OpenAuthority(dir string) (*Authority, error) {
	trusted, err := readPEM(filepath.Join(dir, AuthorityFile))
	if err != nil {
		return nil, fmt.Errorf("authority in %s: %w", dir, err)
	}
	own, err := readKeyPair(filepath.Join(dir, AuthorityFile), filepath.Join(dir, authorityKeyFile))
	if err != nil {
		return nil, fmt.Errorf("authority in %s: %w", dir, err)
	}
	return &Authority{dir: dir, trusted: trusted, own: own}, nil
}

// A Request describes a certificate to be issued.
type Request struct {
	Role Role
	Name string
	// Prefixes keep a node or a reader to some shards. With none it is for all.
	Prefixes []string
	// Hosts are a server's names and addresses besides loopback. Tenure ignores them; curl does not.
	Hosts []string
	// Lifetime is a year if it is zero.
	Lifetime time.Duration
}

// Validate refuses a request that Issue would refuse.
func (r Request) Validate() error {
	if !r.Role.known() {
		return fmt.Errorf("%q is not a role; choose %s", r.Role, roleNames)
	}
	if refusal := pb.ValidName(string(r.Role), r.Name); refusal != nil {
		return refusal
	}
	_, err := validPrefixes(r.Role, r.Prefixes)
	return err
}

// Issue writes a new key and its certificate to dir, in place of any that are there.
func (a *Authority) Issue(dir string, r Request) error {
	if err := r.Validate(); err != nil {
		return err
	}
	now := time.Now()
	template := r.template(now)
	// A ban tells a certificate from the one that it replaces by the second at which each begins.
	if last, err := Inspect(dir); err == nil && last.Certificate.NotBeforeUnix < now.Unix() {
		template.NotBefore = time.Unix(max(template.NotBefore.Unix(), last.Certificate.NotBeforeUnix+1), 0)
	}
	cert, key, err := sign(template, &a.own)
	if err != nil {
		return err
	}
	return writeFiles(dir, file{AuthorityFile, a.trusted, public}, file{CertFile, cert, public}, file{KeyFile, key, secret})
}

func (r Request) template(now time.Time) *x509.Certificate {
	t := &x509.Certificate{
		Subject:     pkix.Name{OrganizationalUnit: []string{string(r.Role)}, CommonName: r.Name},
		NotBefore:   now.Add(-backdating),
		NotAfter:    now.Add(cmp.Or(r.Lifetime, defaultLifetime)),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	for _, prefix := range r.Prefixes {
		t.URIs = append(t.URIs, uriOf(prefix))
	}
	if r.Role.TakesPrefixes() && len(r.Prefixes) == 0 {
		all, _ := url.Parse(AllShardsURI)
		t.URIs = append(t.URIs, all)
	}
	if r.Role != Server {
		return t
	}
	t.ExtKeyUsage = append(t.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	for _, host := range slices.Concat(loopback, r.Hosts) {
		if ip := net.ParseIP(host); ip != nil {
			t.IPAddresses = append(t.IPAddresses, ip)
		} else {
			t.DNSNames = append(t.DNSNames, host)
		}
	}
	return t
}

var loopback = []string{"localhost", "127.0.0.1", "::1"}

// Issued describes a certificate on disk.
type Issued struct {
	Caller
	Hosts []string // As in a Request.
	// ImpliesAll is true if it names neither prefixes nor all shards, and its role could have either.
	ImpliesAll bool
}

// Inspect reads the certificate in dir, and does not check its signature or its dates.
func Inspect(dir string) (Issued, error) {
	text, err := readPEM(filepath.Join(dir, CertFile))
	if err != nil {
		return Issued{}, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return Issued{}, fmt.Errorf("there is no certificate in %s", filepath.Join(dir, CertFile))
	}
	cert, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return Issued{}, fmt.Errorf("the certificate in %s: %w", dir, err)
	}
	hosts := cert.DNSNames
	for _, ip := range cert.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	owner, err := ownerOf(cert)
	return Issued{owner, slices.DeleteFunc(hosts, func(host string) bool { return slices.Contains(loopback, host) }), impliesAll(cert, owner)}, err
}

// sign makes a key and a certificate for it, both as PEM. With no signer, the key signs for itself.
func sign(template *x509.Certificate, signer *tls.Certificate) (cert, key []byte, err error) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: private}
	}
	cert, err = x509.CreateCertificate(rand.Reader, template, signer.Leaf, private.Public(), signer.PrivateKey)
	if err != nil {
		return nil, nil, fmt.Errorf("sign a certificate for %s: %w", template.Subject.CommonName, err)
	}
	key, err = x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		return nil, nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), nil
}

const (
	public fs.FileMode = 0o644
	secret fs.FileMode = 0o600
)

type file struct {
	name string
	data []byte
	mode fs.FileMode
}

func writeFiles(dir string, files ...file) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for _, f := range files {
		if err := plainfile.Write(filepath.Join(dir, f.name), f.data, f.mode); err != nil {
			return err
		}
	}
	return nil
}
