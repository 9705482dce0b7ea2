// Package bans is the replicated list of certificates that an operator has cut off.
//
// A ban names a role and a name, and perhaps a time: then it spares the certificates that begin at or after that, so a node whose
// key was stolen can go on under its own name with a new one. No clock is read, only the dates in the certificates.
//
// The list cannot lock everybody out. Only a caller that it lets in can change it, and never so that it is shut out itself, so
// after every change some operator is left. Nor may the ban of a server cost the voters their majority: see KeepMajority.
package bans

import (
	"cmp"
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// maxBans keeps the list near half a megabyte with the longest names, since it travels whole. A fleet that has lost more keys
// needs a new authority.
const maxBans = 1024

// A List is never changed, so any goroutine may read it. The zero List is empty.
type List struct{ *wire.Bans }

func (l List) find(role, name string) (at int, found bool) {
	return slices.BinarySearchFunc(l.GetBans(), name, func(b *pb.Ban, name string) int {
		return cmp.Or(cmp.Compare(b.Role, role), cmp.Compare(b.Name, name))
	})
}

// Covers reports whether the certificate is cut off.
func (l List) Covers(c *pb.Certificate) bool {
	at, found := l.find(c.GetRole(), c.GetName())
	if !found {
		return false
	}
	before := l.GetBans()[at].BeforeUnix
	return before == 0 || c.NotBeforeUnix < before
}

// Since returns the list with at least that revision, so that it outranks any from a history whose loss was accepted there.
func (l List) Since(revision uint64) List {
	if l.GetRevision() >= revision {
		return l
	}
	return List{&wire.Bans{Bans: l.GetBans(), Revision: revision}}
}

// Has reports whether the list is as a request would have it.
func (l List) Has(r *pb.BanRequest) bool {
	at, found := l.find(r.Role, r.Name)
	if r.Undo {
		return !found
	}
	return found && l.GetBans()[at].BeforeUnix == r.BeforeUnix
}

// RefuseEarlier keeps a ban from sparing a certificate that an earlier ban was made to replace.
func (l List) RefuseEarlier(r *pb.BanRequest) *pb.Refusal {
	if at, found := l.find(r.Role, r.Name); found && !r.Undo && r.BeforeUnix != 0 && r.BeforeUnix < l.GetBans()[at].BeforeUnix {
		return pb.Refuse(pb.Reason_INVALID, "the certificate to spare is banned already, since %s %s has a later one; name that, or a newer one", r.Role, r.Name)
	}
	return nil
}

// Apply returns the list as a request leaves it, which was made with that certificate and has that revision.
func (l List) Apply(r *pb.BanRequest, by *pb.Certificate, revision uint64) (List, *pb.Refusal) {
	at, found := l.find(r.Role, r.Name)
	all := slices.Clone(l.GetBans())
	if found {
		all = slices.Delete(all, at, at+1)
	}
	if !r.Undo {
		all = slices.Insert(all, at, &pb.Ban{Role: r.Role, Name: r.Name, BeforeUnix: r.BeforeUnix, By: by.GetName()})
	}
	next := List{&wire.Bans{Bans: all, Revision: revision}}
	switch {
	case l.Covers(by): // Its server had not yet heard. Two operators who ban each other at once must not both succeed.
		return l, Refusal(by)
	case next.Covers(by):
		return l, pb.Refuse(pb.Reason_INVALID, "that would ban the certificate that asks for it; ask with another operator's")
	case r.Undo && !found:
		return l, pb.Refuse(pb.Reason_NOT_FOUND, "there is no ban of %s %s; `tenure certs bans` lists them", r.Role, r.Name)
	case len(all) > maxBans:
		return l, pb.Refuse(pb.Reason_INVALID, "there are %d bans already; lift those whose certificates have expired, or replace the authority", maxBans)
	}
	return next, nil
}

// Refusal is what a banned certificate is told.
func Refusal(c *pb.Certificate) *pb.Refusal {
	return pb.Refuse(pb.Reason_UNAUTHENTICATED, "the certificate of %s %s has been banned; see `tenure certs bans`", c.Role, c.Name)
}

// KeepMajority refuses a list under which the voters could not elect a leader, and so could not lift it. It takes the certificates of those
// that answer, by id. During a change, both the old voters and the new must have a majority.
func KeepMajority(l List, config *pb.Configuration, shown map[uint64]*pb.Certificate) *pb.Refusal {
	old := func(s *pb.Server) bool { return s.Role == pb.Voter && !s.Joining }
	next := func(s *pb.Server) bool { return s.Joining || s.Role == pb.Voter && !s.Leaving }
	for _, votes := range []func(*pb.Server) bool{old, next} {
		voters, lost := 0, []string(nil)
		for _, s := range config.GetServers() {
			if !votes(s) {
				continue
			}
			voters++
			if c := shown[s.Id]; c == nil {
				lost = append(lost, s.Name+" does not answer")
			} else if l.Covers(c) {
				lost = append(lost, s.Name+" has that certificate")
			}
		}
		if 2*len(lost) >= voters {
			return pb.Refuse(pb.Reason_INVALID, "that would leave no majority of the %d voters: %s. Give each server a certificate of its own, "+
				"from `tenure certs issue server NAME`, and have them running first", voters, strings.Join(lost, ", "))
		}
	}
	return nil
}

// RefuseShared refuses the ban of a server's name while that server shows a certificate which it shares under another. The ban would
// seem to have cut it off.
func RefuseShared(r *pb.BanRequest, config *pb.Configuration, shown map[uint64]*pb.Certificate) *pb.Refusal {
	for _, s := range config.GetServers() {
		name := shown[s.Id].GetName()
		shares := func(other *pb.Server) bool { return other != s && shown[other.Id].GetName() == name }
		if s.Name == r.Name && name != "" && name != r.Name && slices.ContainsFunc(config.Servers, shares) {
			return pb.Refuse(pb.Reason_INVALID, "that would not cut %s off, since it shares the certificate of server %s; give the others their own, and ban that one", s.Name, name)
		}
	}
	return nil
}
