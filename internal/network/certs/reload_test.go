package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAReplacementThatCouldNotBeUsedIsPassedOver(t *testing.T) {
	a := must(NewAuthority(t.TempDir()))
	for cause, c := range map[string]struct {
		role  Role
		curve elliptic.Curve
		spoil func(*x509.Certificate)
	}{
		"server authentication":    {Server, elliptic.P256(), func(c *x509.Certificate) { c.ExtKeyUsage = c.ExtKeyUsage[:1] }},
		"incompatible key usage":   {Server, elliptic.P256(), func(c *x509.Certificate) { c.ExtKeyUsage = c.ExtKeyUsage[1:] }},
		"certificate of node x":    {Server, elliptic.P256(), func(c *x509.Certificate) { c.Subject.OrganizationalUnit[0] = "node" }},
		"certificate of reader x":  {Node, elliptic.P256(), func(c *x509.Certificate) { c.Subject.OrganizationalUnit[0] = "reader" }},
		"certificate of node y":    {Node, elliptic.P256(), func(c *x509.Certificate) { c.Subject.CommonName = "y" }},
		"not of the form":          {Node, elliptic.P256(), func(c *x509.Certificate) { c.URIs = []*url.URL{{Scheme: "tenure", Host: "kv"}} }},
		"not yet valid":            {Server, elliptic.P256(), func(c *x509.Certificate) { c.NotBefore = time.Now().Add(time.Hour) }},
		"TLS 1.3 cannot use its k": {Server, elliptic.P224(), func(*x509.Certificate) {}},
	} {
		request, log := Request{Role: c.role, Name: "x"}, new(strings.Builder)
		store := must(Load(issue(t, a, request)))
		before, template, key := store.current.Load(), request.template(time.Now()), must(ecdsa.GenerateKey(c.curve, rand.Reader))
		c.spoil(template)
		cert := &pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, template, a.own.Leaf, key.Public(), a.own.PrivateKey))}
		private := &pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))}
		if err := writeFiles(store.dir, file{CertFile, pem.EncodeToMemory(cert), public}, file{KeyFile, pem.EncodeToMemory(private), secret}); err != nil {
			t.Fatal(err)
		}
		store.Reload(slog.New(slog.NewTextHandler(log, nil)))
		if store.current.Load() != before || !strings.Contains(log.String(), cause) {
			t.Errorf("want the old certificate kept because of %q; the log says %s", cause, log)
		}
	}
}

func TestAServerWithPeersTakesAnotherAuthoritysFilesOnlyIfTheyTrustTheOneInUse(t *testing.T) {
	ours, theirs := must(NewAuthority(t.TempDir())), must(NewAuthority(t.TempDir()))
	for name, c := range map[string]struct {
		trusted        []byte
		expired, taken bool
	}{
		"foreign":            {trusted: theirs.trusted},
		"two steps at once":  {trusted: slices.Concat(theirs.trusted, ours.trusted), taken: true},
		"nothing to be lost": {trusted: theirs.trusted, expired: true, taken: true},
	} {
		store := storeOf(t, ours, Server, "before")
		store.SetHasPeers(true)
		if c.expired {
			store.current.Load().expires = time.Time{}
		}
		if err := errors.Join(theirs.Issue(store.dir, Request{Role: Server, Name: "after"}), writeFiles(store.dir, file{AuthorityFile, c.trusted, public})); err != nil {
			t.Fatal(err)
		}
		store.Reload(slog.New(slog.DiscardHandler))
		if taken := store.Owner().Name == "after"; taken != c.taken {
			t.Errorf("%s: the files were taken: %t", name, taken)
		}
	}
}
