// Package certs says who is calling and what they may do, and makes and loads the certificates that
// prove it.
//
// A certificate carries a role, as its one organizational unit, and a name, as its common name.
// Trust follows the role and never an address: servers are replaced every week, and their successors
// must be believed at addresses that nobody had thought of. Any authority will do that can issue such
// subjects. An operator can cut a certificate off; see package core/bans.
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
)

// A Role is what a certificate entitles its owner to be.
type Role string

const (
	Server   Role = "server"   // Speaks Raft, and may do what an operator may.
	Operator Role = "operator" // Reshapes the cluster, moves leases and drains nodes.
	Node     Role = "node"     // Holds leases under its own name.
	Reader   Role = "reader"   // Only reads, as the roles above may.
	Etcd     Role = "etcd"     // Uses etcd's API, for the keys with its prefixes, and nothing else.
)

func (r Role) known() bool { return slices.Contains([]Role{Server, Operator, Node, Reader, Etcd}, r) }

// A Caller is the owner of a verified certificate. The zero Caller may do nothing.
type Caller struct {
	Role Role
	Name string
	// Begins tells a certificate from those that it replaced.
	Begins time.Time
	// A handshake is checked once, so whatever outlives one has to be ended at this time.
	Expires time.Time

	prefixes string // As a URL's query, so that Callers can be compared.
}

func (c Caller) String() string { return string(c.Role) + " " + c.Name }

// Certificate is what a ban goes by. It is nil for nobody.
func (c *Caller) Certificate() *pb.Certificate {
	if c == nil {
		return nil
	}
	return &pb.Certificate{Role: string(c.Role), Name: c.Name, NotBeforeUnix: c.Begins.Unix()}
}

// CallerOf names the other end of a connection that was made with a Store's configuration.
func CallerOf(state *tls.ConnectionState) (Caller, error) {
	if state == nil || !state.HandshakeComplete || len(state.PeerCertificates) == 0 {
		return Caller{}, errors.New("no certificate was presented")
	}
	return ownerOf(state.PeerCertificates[0])
}

// Proven is CallerOf for a connection that need not have a certificate, and then returns nil.
func Proven(state *tls.ConnectionState) *Caller {
	caller, err := CallerOf(state)
	if err != nil {
		return nil
	}
	return &caller
}

func ownerOf(cert *x509.Certificate) (Caller, error) {
	units := cert.Subject.OrganizationalUnit
	name := cert.Subject.CommonName
	if len(units) != 1 || !Role(units[0]).known() || name == "" {
		return Caller{}, fmt.Errorf("the certificate of %q needs a name (CN) and one role (OU): server, operator, node, reader or etcd", cert.Subject)
	}
	if refusal := pb.ValidLine("certificate's name", name); refusal != nil {
		return Caller{}, errors.New(refusal.Message)
	}
	owner := Caller{Role: Role(units[0]), Name: name, Begins: cert.NotBefore, Expires: cert.NotAfter}
	if owner.Role == Etcd {
		owner.prefixes = prefixesIn(cert.URIs)
	}
	return owner, nil
}

// A prefix is an alternative name of the certificate, such as the URI etcd:?prefix=/service/batman/.
const prefixScheme, prefixKey = "etcd", "prefix"

func prefixURI(prefix string) *url.URL {
	return &url.URL{Scheme: prefixScheme, RawQuery: url.Values{prefixKey: {prefix}}.Encode()}
}

func prefixesIn(uris []*url.URL) (query string) {
	var prefixes []string
	for _, uri := range uris {
		if uri.Scheme == prefixScheme {
			prefixes = append(prefixes, uri.Query()[prefixKey]...)
		}
	}
	return url.Values{prefixKey: prefixes}.Encode()
}

// Prefixes returns those of the keys that the role Etcd may use.
func (c Caller) Prefixes() []string {
	query, _ := url.ParseQuery(c.prefixes)
	return query[prefixKey]
}

// May refuses a call that is not the caller's to make.
func (c Caller) May(call *pb.Call) *pb.Refusal {
	right := call.Kind().By
	if refusal := c.HasRight(right); refusal != nil || right != pb.ByNode {
		return refusal
	}
	if node, _ := call.Actor(); node != c.Name {
		return pb.Refuse(pb.Reason_FORBIDDEN, "%v may not act as node %.255q; use that node's certificate", c, node)
	}
	return nil
}

// HasRight is the part of May that can be told from the kind of call, before it has been read.
func (c Caller) HasRight(right pb.Right) *pb.Refusal {
	switch {
	case right == pb.ByAnyone:
		return c.MayRead()
	case right == pb.ByOperator:
		return c.MayOperate()
	case c.Role != Node:
		return pb.Refuse(pb.Reason_FORBIDDEN, "%v may not act as a node; use the node's own certificate", c)
	}
	return nil
}

// MayRead guards what changes nothing: Describe, Watch, metrics and the status page.
func (c Caller) MayRead() *pb.Refusal {
	if !c.Role.known() {
		return pb.Refuse(pb.Reason_UNAUTHENTICATED, "a certificate is needed")
	}
	if c.Role == Etcd {
		return pb.Refuse(pb.Reason_FORBIDDEN, "%v may use only etcd's API", c)
	}
	return nil
}

// MayOperate guards the cluster itself: Reserve, Found, backups and profiles, as well as reshapes.
func (c Caller) MayOperate() *pb.Refusal {
	if c.Role != Operator && c.Role != Server {
		return pb.Refuse(pb.Reason_FORBIDDEN, "%v may not do this; use an operator's certificate", c)
	}
	return nil
}
