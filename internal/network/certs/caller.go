// Package certs says who is calling and what they may do, and makes and loads the certificates that
// prove it.
//
// A certificate carries a role, as its one organizational unit, and a name, as its common name.
// Trust follows the role and never an address: servers are replaced every week, and their successors
// must be believed at addresses that nobody had thought of. Any authority will do that can issue such
// subjects. A node's or a reader's may also name the prefixes of the shards that it is for: see prefixes.go
// and reach.go. An operator can cut a certificate off: see package core/bans.
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
)

// A Role is what a certificate entitles its owner to be.
type Role string

const (
	Server   Role = "server"   // Speaks Raft, and may do what an operator may.
	Operator Role = "operator" // Reshapes the cluster, moves leases and drains nodes.
	Node     Role = "node"     // Holds leases under its own name.
	Reader   Role = "reader"   // Only reads, as every role may.
	Backup   Role = "backup"   // Reads, and takes backups.
	Etcd     Role = "etcd"     // Uses etcd's API, and nothing else. Its prefixes are of keys there.
)

const roleNames = "server, operator, node, reader, backup or etcd"

func (r Role) known() bool {
	return slices.Contains([]Role{Server, Operator, Node, Reader, Backup, Etcd}, r)
}

// TakesPrefixes reports whether a certificate of the role can be kept to some shards, or keys.
func (r Role) TakesPrefixes() bool { return r == Node || r == Reader || r == Etcd }

// A Caller is the owner of a verified certificate. The zero Caller may do nothing.
type Caller struct {
	Role Role
	Name string
	// A handshake is checked once, so whatever outlives one has to be ended at this time.
	Expires time.Time
	// What bans and the leader go by. It is never changed.
	Certificate *pb.Certificate
	// Unscoped is true if another authority than Tenure's has issued the certificate, and has not said which shards it is for. Tenure's own
	// authority leaves that out only of certificates from before version 10, and it asked or warned when it issued those.
	Unscoped bool
}

// Prefixes are those of the shards that the caller may reach.
func (c Caller) Prefixes() pb.Prefixes { return c.Certificate.GetPrefixes() }

func (c Caller) String() string { return string(c.Role) + " " + c.Name }

// CallerOf names the other end of a connection that was made with a Store's configuration.
func CallerOf(state *tls.ConnectionState) (Caller, error) {
	if state == nil || !state.HandshakeComplete || len(state.PeerCertificates) == 0 {
		return Caller{}, errors.New("no certificate was presented")
	}
	return ownerOf(state.PeerCertificates[0])
}

// Proven is CallerOf for a connection that may be in plain text, in which case it returns nil.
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
		return Caller{}, fmt.Errorf("the certificate of %q needs a name (CN) and one role (OU): %s", cert.Subject, roleNames)
	}
	if refusal := pb.ValidCallerName(name); refusal != nil {
		return Caller{}, errors.New(refusal.Message)
	}
	prefixes, err := prefixesIn(Role(units[0]), cert.URIs)
	if err != nil {
		return Caller{}, fmt.Errorf("the certificate of %q: %w", cert.Subject, err)
	}
	owner := Caller{
		Role: Role(units[0]), Name: name, Expires: cert.NotAfter,
		Certificate: &pb.Certificate{Role: units[0], Name: name, NotBeforeUnix: cert.NotBefore.Unix(), Prefixes: prefixes},
	}
	owner.Unscoped = impliesAll(cert, owner) && !strings.HasPrefix(cert.Issuer.CommonName, authorityName)
	return owner, nil
}

// May is the part of Authorize that goes by the caller's role and name.
func (c Caller) May(call *pb.Call) *pb.Refusal {
	right := call.Kind().By
	if refusal := c.HasRight(right); refusal != nil || right != pb.ByNode {
		return refusal
	}
	if node, _ := call.Actor(); node != c.Name { // Which has not been validated, and may have megabytes.
		return pb.Refuse(pb.Reason_FORBIDDEN, "%v may not act as node %.255q; use that node's certificate", c, node)
	}
	return nil
}

// HasRight is the part of May that can be told from the kind of call, before it has been read.
func (c Caller) HasRight(right pb.Right) *pb.Refusal {
	switch {
	case right == pb.ByAnyone:
		return c.MayRead()
	case right == pb.ByOperator, right == pb.ByNodeOrOperator && c.Role != Node:
		return c.MayOperate()
	case c.Role != Node:
		return pb.Refuse(pb.Reason_FORBIDDEN, "%v may not act as a node; use that node's certificate", c)
	}
	return nil
}

// MayRead guards what changes nothing and names no shard, such as Describe.
func (c Caller) MayRead() *pb.Refusal {
	if !c.Role.known() {
		return pb.Refuse(pb.Reason_UNAUTHENTICATED, "a certificate is needed")
	}
	if c.Role == Etcd {
		return pb.Refuse(pb.Reason_FORBIDDEN, "%v may use only etcd's API, at the server's --etcd-listen", c)
	}
	return nil
}

// MayReadAll guards what tells of every team's shards: metrics and the status page.
func (c Caller) MayReadAll() *pb.Refusal {
	if !c.Prefixes().All() {
		return pb.Refuse(pb.Reason_FORBIDDEN, "this needs a certificate for all shards, and that of %v is for %v", c, c.Prefixes())
	}
	return c.MayRead()
}

// MayBackUp guards backups.
func (c Caller) MayBackUp() *pb.Refusal {
	if c.Role != Backup && c.MayOperate() != nil {
		return pb.Refuse(pb.Reason_FORBIDDEN, "%v may not take a backup; use a certificate from `tenure certs issue backup NAME`", c)
	}
	return nil
}

// MayOperate guards the cluster itself: Reserve, Found, bans and profiles, as well as reshapes.
func (c Caller) MayOperate() *pb.Refusal {
	if c.Role != Operator && c.Role != Server {
		return pb.Refuse(pb.Reason_FORBIDDEN, "%v may not do this; use an operator's certificate", c)
	}
	return nil
}
