package certs

import (
	"crypto/x509"
	"testing"
	"time"
)

func TestAChainIsRememberedOnlyForItsAuthoritiesItsUsageAndItsDates(t *testing.T) {
	ours, theirs := must(NewAuthority(t.TempDir())), must(NewAuthority(t.TempDir()))
	node := must(Load(issue(t, ours, Request{Role: Node, Name: "n", Lifetime: time.Hour})))
	chain := []*x509.Certificate{node.credentials().own.Leaf}
	server := storeOf(t, ours, Server, "s").credentials()
	must(server.verify(chain, x509.ExtKeyUsageClientAuth))

	if _, err := server.verify(chain, x509.ExtKeyUsageServerAuth); err == nil {
		t.Error("a node's certificate is believed as a server's")
	}
	if _, err := storeOf(t, theirs, Server, "s").credentials().verify(chain, x509.ExtKeyUsageClientAuth); err == nil {
		t.Error("it is believed under another authority")
	}
	q := ask(server.files.authorities, x509.ExtKeyUsageClientAuth, chain)
	for at, want := range map[time.Time]bool{time.Now(): true, chain[0].NotBefore.Add(-time.Second): false, chain[0].NotAfter.Add(time.Second): false} {
		if verified.hold(q, at) != want {
			t.Errorf("at %v it is believed: %v", at, !want)
		}
	}
}
