package certs

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"

	pb "tenure/api/tenure/v1"
)

// PeerConfig returns a new configuration for either end of a connection between two nodes. It accepts only a node that may have a shard in
// common with the store's owner, and only the one with that name, unless the name is empty. Nodes' certificates are issued for calling, so
// that is the use which both ends check.
func (s *Store) PeerConfig(name string) *tls.Config {
	c := s.ClientConfig()
	c.GetCertificate = s.ServerConfig().GetCertificate
	c.ClientAuth = tls.RequireAnyClientCert
	c.VerifyConnection = func(state tls.ConnectionState) error {
		own := s.credentials()
		other, err := own.verify(state.PeerCertificates, x509.ExtKeyUsageClientAuth)
		switch {
		case err != nil:
			return err
		case other.Role != Node:
			return fmt.Errorf("the certificate there is that of %v, not of a node", other)
		case name != "" && other.Name != name:
			return fmt.Errorf("the certificate there is that of %v, not of node %s", other, name)
		case !overlap(own.owner.Prefixes(), other.Prefixes()):
			return fmt.Errorf("the certificate of %v is for %v, and so for none of this node's shards", other, other.Prefixes())
		}
		return nil
	}
	return c
}

func overlap(a, b pb.Prefixes) bool {
	return a.All() || slices.ContainsFunc(a, b.Cover) || slices.ContainsFunc(b, a.Cover)
}
