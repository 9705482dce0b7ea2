// Package bans is the replicated list of certificates that an operator has cut off.
//
// A ban names a role and a name, and perhaps a time: then it spares the certificates that begin at or after that, so a node whose
// key was stolen can go on under its own name with a new one. No clock is read, only the dates in the certificates.
//
// The list cannot lock everybody out. Only a caller that it lets in can change it, and never so that it is shut out itself, so
// after every change some operator is left. Servers are never banned: their links have no list to go by until they have a state.
package bans

import (
	"cmp"
	"slices"

	pb "tenure/api/tenure/v1"
)

// maxBans keeps the list within one answer, with the longest names. A fleet that has lost more keys needs a new authority.
const maxBans = 4096

// A List is in order of role and name, with at most one ban for each. It is never changed, so any goroutine may read it.
type List []*pb.Ban

func (l List) find(role, name string) (at int, found bool) {
	return slices.BinarySearchFunc(l, name, func(b *pb.Ban, name string) int {
		return cmp.Or(cmp.Compare(b.Role, role), cmp.Compare(b.Name, name))
	})
}

// Covers reports whether the certificate is cut off.
func (l List) Covers(c *pb.Certificate) bool {
	at, found := l.find(c.GetRole(), c.GetName())
	return found && (l[at].BeforeUnix == 0 || c.GetNotBeforeUnix() < l[at].BeforeUnix)
}

// Apply returns the list as a request leaves it.
func (l List) Apply(r *pb.BanRequest) (List, *pb.Refusal) {
	at, found := l.find(r.Role, r.Name)
	next := slices.Clone(l)
	if found {
		next = slices.Delete(next, at, at+1)
	}
	if !r.Undo {
		next = slices.Insert(next, at, &pb.Ban{Role: r.Role, Name: r.Name, BeforeUnix: r.BeforeUnix, By: r.By.GetName()})
	}
	switch {
	case l.Covers(r.By): // Its server had not yet heard. Two operators who ban each other at once must not both succeed.
		return l, pb.Refuse(pb.Reason_UNAUTHENTICATED, "the certificate of %s %s has been banned", r.By.Role, r.By.Name)
	case next.Covers(r.By):
		return l, pb.Refuse(pb.Reason_INVALID, "that would ban the certificate that asks for it; ask with another operator's")
	case len(next) > maxBans:
		return l, pb.Refuse(pb.Reason_INVALID, "there are %d bans already; lift those whose certificates have expired, or replace the authority", len(l))
	}
	return next, nil
}
