package certs

import (
	"bytes"
	"cmp"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "tenure/api/tenure/v1"
)

// The files of a directory of certificates. The names are those of a Kubernetes TLS secret.
const (
	AuthorityFile = "ca.crt" // Every authority to trust: more than one while they are being rotated.
	CertFile      = "tls.crt"
	KeyFile       = "tls.key"
)

// RereadAfter is how long files are believed for. A storm of handshakes reads them once a second.
const RereadAfter = time.Second

// A Store makes TLS configurations from a directory, and follows its files as they are replaced. A
// replacement that is half written, that peers would refuse, or that is somebody else's is passed over.
type Store struct {
	// Log, if it is set before the first handshake, is told of replacements.
	Log *slog.Logger

	dir       string
	current   atomic.Pointer[credentials]
	hasPeers  atomic.Bool
	holdsBack atomic.Bool
	banned    atomic.Pointer[func(*pb.Certificate) bool]

	rereading sync.Mutex
	readAt    time.Time
	complaint string // The last one logged, so that it is not logged every second.
}

type credentials struct {
	files       files
	authorities *x509.CertPool
	own         tls.Certificate
	chain       []*x509.Certificate // That of own.
	owner       Caller
	expires     time.Time // The first of own and the authorities that vouch for it.
}

// files are a directory's, as they were read.
type files struct{ authorities, cert, key []byte }

func readFiles(dir string) (f files, err error) {
	if f.authorities, err = readPEM(filepath.Join(dir, AuthorityFile)); err != nil {
		return f, err
	}
	if f.cert, err = readPEM(filepath.Join(dir, CertFile)); err != nil {
		return f, err
	}
	f.key, err = readPEM(filepath.Join(dir, KeyFile))
	return f, err
}

func (f files) equal(g files) bool {
	return bytes.Equal(f.authorities, g.authorities) && bytes.Equal(f.cert, g.cert) && bytes.Equal(f.key, g.key)
}

// Load opens a directory such as Authority.Issue writes.
func Load(dir string) (*Store, error) {
	c, err := readCredentials(dir, nil)
	if err != nil {
		return nil, fmt.Errorf("certificates in %s: %w", dir, err)
	}
	s := &Store{dir: dir, readAt: time.Now()}
	s.current.Store(c)
	return s, nil
}

// Owner returns whom the store's own certificate names.
func (s *Store) Owner() Caller { return s.credentials().owner }

// Expires returns when the store's own certificate will cease to be believed, which is sooner if its authority expires first.
func (s *Store) Expires() time.Time { return s.credentials().expires }

// SetHasPeers has the store pass over files from another authority, for as long as its owner has peers that stay with the present one.
func (s *Store) SetHasPeers(has bool) { s.hasPeers.Store(has) }

// HoldsBack reports whether new files are being passed over only because of SetHasPeers. They may be the last step of a rotation whose
// other steps this store did not see.
func (s *Store) HoldsBack() bool {
	s.credentials()
	return s.holdsBack.Load()
}

// SetBans gives the store a way to tell which certificates are banned. Only a server has one.
func (s *Store) SetBans(covers func(*pb.Certificate) bool) { s.banned.Store(&covers) }

// RefuseBanned returns an error if another's certificate is known to be banned.
func (s *Store) RefuseBanned(other Caller) error {
	if covers := s.banned.Load(); covers != nil && (*covers)(other.Certificate) {
		return fmt.Errorf("the certificate of %v has been banned", other)
	}
	return nil
}

// ServerConfig returns a new configuration that accepts callers of every role; see CallerOf.
func (s *Store) ServerConfig() *tls.Config {
	c := baseConfig()
	c.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &s.credentials().own, nil }
	c.ClientAuth = tls.RequireAnyClientCert // Verified below, against the authorities of the moment.
	c.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := s.credentials().verify(state.PeerCertificates, x509.ExtKeyUsageClientAuth)
		return err
	}
	return c
}

// ServerConfigForProbes also accepts a caller that shows no certificate at all. A bad one is still refused.
func (s *Store) ServerConfigForProbes() *tls.Config {
	c := s.ServerConfig()
	c.ClientAuth = tls.RequestClientCert
	verify := c.VerifyConnection
	c.VerifyConnection = func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return nil
		}
		return verify(state)
	}
	return c
}

// ClientConfig returns a new configuration that accepts any server that is not known to be banned, at any address, and nobody else.
func (s *Store) ClientConfig() *tls.Config {
	c := baseConfig()
	c.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &s.credentials().own, nil }
	c.CurvePreferences = []tls.CurveID{tls.CurveP256} // Go offers X25519 first if it may, and has that only in slower code.
	c.InsecureSkipVerify = true                       // Verified below, by role in place of host name.
	c.VerifyConnection = func(state tls.ConnectionState) error {
		other, err := s.credentials().verify(state.PeerCertificates, x509.ExtKeyUsageServerAuth)
		if err == nil && other.Role != Server {
			return fmt.Errorf("the certificate there is that of %v, not of a server", other)
		}
		return cmp.Or(err, s.RefuseBanned(other))
	}
	return c
}

// baseConfig is the cheapest handshake that every TLS 1.3 library can make, since a whole fleet may
// make one at the same moment. See journal/serving/handshakes.md.
func baseConfig() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		CurvePreferences:       []tls.CurveID{tls.X25519, tls.CurveP256},
		SessionTicketsDisabled: true,
	}
}

// credentials returns the newest credentials that are whole. One handshake at a time looks on the disk for newer ones, and the others do
// not wait for it.
func (s *Store) credentials() *credentials {
	if s.rereading.TryLock() {
		defer s.rereading.Unlock()
		if time.Since(s.readAt) >= RereadAfter {
			s.reread(cmp.Or(s.Log, slog.New(slog.DiscardHandler)))
		}
	}
	return s.current.Load()
}

// Reload reads the files now, and logs what came of it, even if that is nothing new.
func (s *Store) Reload(log *slog.Logger) {
	s.rereading.Lock()
	defer s.rereading.Unlock()
	s.complaint = ""
	old := s.current.Load()
	s.reread(log)
	if s.complaint == "" && s.current.Load() == old {
		log.Info("the certificates in use are those of the directory", "dir", s.dir, "expires", old.owner.Expires)
	}
}

func (s *Store) reread(log *slog.Logger) {
	s.readAt = time.Now()
	c, err := readCredentials(s.dir, s.current.Load())
	if err == nil {
		err = c.owner.mayReplace(s.current.Load().owner)
	}
	usable := err == nil
	if usable && s.hasPeers.Load() {
		err = c.mayFollow(s.current.Load())
	}
	s.holdsBack.Store(usable && err != nil)
	if err != nil {
		if err.Error() != s.complaint {
			s.complaint = err.Error()
			log.Warn("keeping the certificates in use", "dir", s.dir, "error", err)
		}
		return
	}
	s.complaint = ""
	old := s.current.Swap(c)
	if !old.files.equal(c.files) {
		log.Info("reloaded the certificates", "dir", s.dir, "expires", c.owner.Expires)
	}
}

// mayReplace refuses a certificate with which a running program could not go on with its work.
func (c Caller) mayReplace(old Caller) error {
	if c.Role != old.Role || c.Role == Node && c.Name != old.Name {
		return fmt.Errorf("%s is the certificate of %v, and this is %v", CertFile, c, old)
	}
	return nil
}

// mayFollow refuses new files that are not a step in a rotation of authorities. After any such step, the old files trust the new
// certificate, or the new files trust the old one.
func (c *credentials) mayFollow(old *credentials) error {
	if time.Now().Before(old.expires) && !old.trusts(c) && !c.trusts(old) {
		return fmt.Errorf("%s is from another authority, and %s lacks the one in use; they will be taken up once most servers have such files", CertFile, AuthorityFile)
	}
	return nil
}

func (c *credentials) trusts(other *credentials) bool {
	_, err := c.verify(other.chain, x509.ExtKeyUsageClientAuth)
	return err == nil
}

// checkOwn makes the checks that peers will make of our certificate, at both ends of a connection, and notes its owner and when it expires.
func (c *credentials) checkOwn(chain []*x509.Certificate) error {
	paths, err := c.pathsUp(chain, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return err
	}
	for _, path := range paths { // Any one will do.
		if expiry := expiryOf(path); expiry.After(c.expires) {
			c.expires = expiry
		}
	}
	if c.owner, err = ownerOf(chain[0]); err != nil {
		return err
	}
	if c.owner.Role == Server {
		if _, err := c.verify(chain, x509.ExtKeyUsageServerAuth); err != nil {
			return fmt.Errorf("a server's certificate must allow server authentication too: %w", err)
		}
	}
	if err := canSignHandshake(&c.own); err != nil {
		return fmt.Errorf("TLS 1.3 cannot use its key: %w", err)
	}
	return nil
}

// minRSABits is the least that package rsa will sign with.
const minRSABits = 1024

func canSignHandshake(own *tls.Certificate) error {
	if key, ok := own.Leaf.PublicKey.(*rsa.PublicKey); ok && key.N.BitLen() < minRSABits {
		return fmt.Errorf("it has %d bits", key.N.BitLen())
	}
	peer := tls.CertificateRequestInfo{Version: tls.VersionTLS13, SignatureSchemes: []tls.SignatureScheme{
		tls.Ed25519, tls.PSSWithSHA256, tls.ECDSAWithP256AndSHA256, tls.ECDSAWithP384AndSHA384, tls.ECDSAWithP521AndSHA512,
	}}
	return peer.SupportsCertificate(own)
}

// readCredentials returns the last, if the files are as they were and those have not expired.
func readCredentials(dir string, last *credentials) (*credentials, error) {
	read, err := readFiles(dir)
	if err != nil {
		return nil, err
	}
	if last != nil && last.files.equal(read) && time.Now().Before(last.expires) {
		return last, nil
	}
	return parseCredentials(read)
}

func parseCredentials(read files) (*credentials, error) {
	own, err := tls.X509KeyPair(read.cert, read.key)
	if err != nil {
		return nil, err
	}
	chain, err := x509.ParseCertificates(bytes.Join(own.Certificate, nil))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", CertFile, err)
	}
	c := &credentials{files: read, own: own, chain: chain}
	c.authorities, err = parseAuthorities(read.authorities)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", AuthorityFile, err)
	}
	// Files that we would refuse from another are from two different rotations, or out of date.
	if err := c.checkOwn(chain); err != nil {
		return nil, fmt.Errorf("%s: %w", CertFile, err)
	}
	return c, nil
}

// parseAuthorities differs from CertPool.AppendCertsFromPEM in refusing a file that is cut short.
func parseAuthorities(text []byte) (*x509.CertPool, error) {
	pool := x509.NewCertPool()
	for {
		block, rest := pem.Decode(text)
		if block == nil {
			return nil, errors.New("a certificate is missing or cut short")
		}
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		pool.AddCert(cert)
		text = bytes.TrimSpace(rest)
		if len(text) == 0 {
			return pool, nil
		}
	}
}

// maxChain has room for an owner, its authority, and four between them.
const maxChain = 6

func (c *credentials) verify(chain []*x509.Certificate, usage x509.ExtKeyUsage) (Caller, error) {
	if q := ask(c.files.authorities, usage, chain); !verified.hold(q, time.Now()) {
		paths, err := c.pathsUp(chain, usage)
		if err != nil {
			return Caller{}, err
		}
		verified.add(q, paths)
	}
	return ownerOf(chain[0])
}

// pathsUp returns the paths from a chain to our authorities. It checks no signature with a key that those have not vouched for. Left to
// itself, package x509 works upwards, and tries every key that a stranger offers for its issuer's, however many and however costly they
// are.
func (c *credentials) pathsUp(chain []*x509.Certificate, usage x509.ExtKeyUsage) ([][]*x509.Certificate, error) {
	switch {
	case len(chain) == 0:
		return nil, errors.New("no certificate was presented")
	case len(chain) > maxChain:
		return nil, fmt.Errorf("the chain has %d certificates; the limit is %d", len(chain), maxChain)
	}
	options := x509.VerifyOptions{Roots: c.authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	vouched := func(cert *x509.Certificate) bool {
		_, err := cert.Verify(options)
		if err == nil {
			options.Intermediates.AddCert(cert)
		}
		return err == nil
	}
	for doubted, before := slices.Clone(chain[1:]), len(chain); len(doubted) < before; { // They may come in any order.
		before = len(doubted)
		doubted = slices.DeleteFunc(doubted, vouched)
	}
	return chain[0].Verify(options)
}
