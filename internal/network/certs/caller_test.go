package certs

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"strings"
	"testing"

	pb "tenure/api/tenure/v1"
)

func TestWhoeverIsServedCanBeBanned(t *testing.T) {
	for name, served := range map[string]bool{
		"Jane Doe": true, " a,b ": true, "no\u00a0break": true, "a\tb": true, "a\x00": false, "\xff": false, strings.Repeat("x", pb.MaxNameBytes+1): false,
	} {
		for _, role := range []string{"operator", "node", "reader", "backup", "etcd", "server"} {
			_, err := ownerOf(&x509.Certificate{Subject: pkix.Name{CommonName: name, OrganizationalUnit: []string{role}}})
			refusal := pb.CallOf(&pb.BanRequest{Role: role, Name: name}).Validate()
			if (err == nil) != served || (refusal == nil) != served {
				t.Errorf("%s %q is refused with %v, and its ban with %v", role, name, err, refusal)
			}
		}
	}
}

func TestEveryCallCarriesItsCertificateToTheLeader(t *testing.T) {
	caller, put := member(), pb.CallOf(&pb.PutRequest{Node: "kv/1", Shard: "kv/1"})
	if refusal := caller.Authorize(put); refusal != nil || put.Certificate != caller.Certificate {
		t.Errorf("a put is refused with %v, and carries %v", refusal, put.Certificate)
	}
}
