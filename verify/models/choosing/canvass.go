package choosing

import (
	"slices"
	"strings"

	"tenure/internal/core/succession"
)

// This file tries every canvass of a vacant shard, and judges each outcome by the true logs.

// The ways in which a property can be broken.
const (
	lostConfirmed = "a confirmed write is lost"
	lostOwed      = "a write that was handed over is lost"
	lostTooMuch   = "more than max_lag is lost"
	lostLive      = "a write is lost that a live replica has"
	lostInAPause  = "a paused holder returns without its writes, and leads on its own word"
	needlessWait  = "the shard waits beside a safe replica"
)

// A cast gives each replica a role in a canvass, or has it dead.
type cast struct {
	roles [replicas]succession.Role
	live  Set
	text  string
}

var casts = func() (all []cast) {
	roles := map[succession.Role]string{succession.Willing: "willing", succession.Spent: "spent", succession.Unfit: "unfit"}
	for code := range 1 << (2 * replicas) {
		var c cast
		var words []string
		for r := range replicas {
			c.roles[r] = succession.Role(code >> (2 * r) & 3)
			if word, live := roles[c.roles[r]]; live {
				c.live |= only(r)
				words = append(words, names[r]+" "+word)
			}
		}
		if c.text = strings.Join(words, ", "); c.live != 0 {
			all = append(all, c)
		}
	}
	return all
}()

func (s *Setting) canvasses(w *World, to visit) {
	offers, granted := make([]succession.Offer, 0, replicas), map[[2]Set]bool{}
	for _, c := range casts {
		record := w.record
		v := &succession.Vacancy{Record: &record, Offers: offers, Ceiling: uint64(w.token), Fresh: w.token == 0, Lag: s.MaxLag}
		for r := range replicas {
			if c.live.has(r) {
				v.Offers = append(v.Offers, s.offer(w, r, c.roles[r]))
			}
		}
		v.NeedsSecond = s.Paused && w.lastHolder >= 0 && !w.continuous
		verdict := s.choose(v)
		if verdict.Winners == 0 && s.mustBeLed(w, v) {
			to(Step{what: "nobody is chosen", who: -1, roles: c.text}, w, needlessWait)
		}
		for i := range v.Offers {
			o := &v.Offers[i]
			r := replicaOf(o)
			if r > 0 && w.token == 0 && (s.Bare == 0 || s.Bare == everybody) {
				break // The replicas are alike, so the first holder may as well be A.
			}
			if key := [2]Set{c.live, only(r)}; verdict.Wins(i) {
				var next *World
				if !granted[key] { // The roles of the others leave no trace.
					granted[key], next = true, s.grant(w, v, o, false)
				}
				to(Step{what: "is granted the shard", who: r, roles: c.text}, next, s.judge(w, v, r))
			}
			if len(v.Offers) == 1 && o.Role == succession.Willing && w.left.Accepts > 0 && !w.foreign.has(r) {
				to(Step{what: "is named with --accept-loss", who: r, roles: c.text}, s.grant(w, v, o, true), "")
			}
		}
	}
}

func replicaOf(o *succession.Offer) int { return slices.Index(names[:], o.Node) }

func (s *Setting) offer(w *World, r int, role succession.Role) succession.Offer {
	least, most := w.bounds(r)
	o := succession.Offer{Node: names[r], Reading: w.read(r, least), Unsure: uint64((most &^ least).length()), Role: role, Restarted: w.restarted.has(r)}
	if s.Paused && w.lastHolder >= 0 && r != int(w.lastHolder) && role != succession.Unfit {
		o.Role = succession.Excluded
	}
	before := w.logs[r]
	for before != 0 && w.idle[r]>>before.last()&1 == 1 {
		before &^= 1 << before.last()
	}
	if before != w.logs[r] && o.Kind == succession.Paired {
		o.Had = new(w.read(r, before).Position)
	}
	return o
}

// grant returns nil once the budget is spent. The choice has still been judged.
func (s *Setting) grant(before *World, v *succession.Vacancy, o *succession.Offer, accepted bool) *World {
	if before.left.Grants == 0 {
		return nil
	}
	w, r := *before, replicaOf(o)
	w.left.Grants--
	w.token++
	w.holder = int8(r)
	g := succession.Grant{Winner: o.Node, Token: uint64(w.token), Accepted: accepted, Replicas: names[:]}
	if choice, needed := v.ChoiceOf(o, accepted, before.token == 0, w.tells == everybody); needed {
		g.Choice, g.Chosen = choice, true
	}
	s.granted(&w.record, g)
	if w.record.Kind == succession.Paired && before.record.Kind != succession.Paired {
		w.bareUntil = before.token
	}
	if w.record.Known.Offset != before.record.Known.Offset {
		w.known = w.logs[r]
	}
	if accepted {
		s.accept(&w, r)
	}
	return &w
}

func (s *Setting) accept(w *World, r int) {
	w.left.Accepts--
	if w.record.Kind == succession.Paired && w.epoch(w.logs[r]) < w.bareUntil || s.Relapse { // Among replicas from before a switch, positions mean nothing.
		w.kept = 0
	}
	if s.Bare != 0 { // Tenure cannot tell a bare forced successor's fork from the others', so the acceptance itself gives theirs up.
		w.kept &= w.logs[r]
	}
	w.confirmed &= w.logs[r]
	w.known, w.owed, w.measured, w.lost, w.restarted = w.logs[r], 0, 0, 0, 0
	if s.MaxLag != nil {
		w.measured = w.logs[r] & w.kept
	} else {
		w.owed = w.logs[r] & w.kept
	}
}

// judge has the properties of safety. A replica that has had its tries may lose what a quorum has not confirmed, or what a max_lag allows.
// So may one that is unsure of its offset.
func (s *Setting) judge(w *World, v *succession.Vacancy, winner int) string {
	log := w.logs[winner]
	switch {
	case !w.confirmed.within(log):
		return lostConfirmed
	case !w.owed.within(log):
		return lostOwed
	case s.MaxLag != nil && (w.measured&^log).length() > int(*s.MaxLag):
		return lostTooMuch
	case s.Paused && len(v.Offers) == 1 && !(w.reign & w.kept).within(log):
		return lostInAPause
	}
	for i := range v.Offers {
		o := &v.Offers[i]
		lost := (w.logs[replicaOf(o)] & w.kept &^ log).length()
		allowed := o.Role == succession.Spent && (w.claim.Copies > 0 || s.MaxLag != nil && lost <= int(*s.MaxLag)) || o.Unsure > 0
		fits := w.record.Fits(o.Reading, uint64(w.token)) || s.Flaw == BareNumbersMayReturn
		if lost > 0 && o.Role != succession.Unfit && fits && !allowed {
			return lostLive
		}
	}
	return ""
}

// mustBeLed is the property of liveness. A willing replica has the log that the known position describes, or is near enough in that
// reign, and has all the writes of those that are spent. Under a quorum, enough members that are willing have not restarted, or all
// are willing. With bare numbers, none is marked. That replica is sure of its offset, and has all that any which is unsure may have.
// Once the shard is known to have been led, an empty replica counts as restarted, and under a quorum none has data without a token.
func (s *Setting) mustBeLed(w *World, v *succession.Vacancy) bool {
	var willing, blank Set
	var doubted Log
	for i := range v.Offers {
		o := &v.Offers[i]
		if s.Flaw == LedWheneverOneIsSafe && o.Role == succession.Willing && s.judge(w, v, replicaOf(o)) == "" {
			return true
		}
		marked := w.record.HasMark(o.Node) && !(w.tells == everybody && o.Epoch >= w.record.MarkedAt && o.Role != succession.Unfit)
		if marked || !w.record.Fits(o.Reading, uint64(w.token)) || o.Role == succession.Excluded || v.NeedsSecond {
			return false
		}
		if lacksToken := o.Kind == succession.Paired && o.Epoch == 0 && w.record.Known.Epoch > 0; lacksToken && o.Offset > 0 && (w.record.Quorum.Set() || o.Unsure > 0) {
			return false
		} else if lacksToken {
			blank |= only(replicaOf(o))
		}
		if w.record.Restored && s.unknownAfterARestore(w, v, o) {
			return false
		}
		if _, most := w.bounds(replicaOf(o)); o.Unsure > 0 {
			doubted |= most
		}
		if o.Role == succession.Willing {
			willing |= only(replicaOf(o))
		}
	}
	q := w.claim
	enough := (willing&q.Members&^w.restarted&^blank).size() > q.Members.size()-int(q.Copies) || willing&q.Members == q.Members
	return (enough || w.record.Final) && slices.ContainsFunc(v.Offers, func(o succession.Offer) bool {
		log := w.logs[replicaOf(&o)]
		near := s.MaxLag != nil && log.within(w.known) && w.epoch(log) == w.epoch(w.known) && (w.known&^log).length() <= int(*s.MaxLag)
		return o.Role == succession.Willing && o.Unsure == 0 && doubted.within(log) && uint64(w.epoch(log)) >= w.record.Known.Epoch && (w.known.within(log) || near)
	})
}

// unknownAfterARestore reports whether a replica is missing that may have led since the backup, or an offer is a bare number that differs from another.
func (s *Setting) unknownAfterARestore(w *World, v *succession.Vacancy, o *succession.Offer) bool {
	differs := func(other succession.Offer) bool { return other.Offset != o.Offset }
	return !w.record.Quorum.Set() && len(v.Offers) < replicas || o.Kind == succession.Bare && slices.ContainsFunc(v.Offers, differs)
}
