package succession

import (
	"math"
	"slices"
)

// An Offer is a live replica's answer. It was read after the last lease had ended.
type Offer struct {
	Node string
	Reading
	// Unsure is how far beyond its offset the replica may be.
	Unsure uint64
	Role   Role
	// Had is where the replica stood before it stored the tokens of promotions that then failed, if it has.
	Had *Position
	// Restarted says that the replica may have lost data since the known position was read.
	Restarted bool
	// Suspect says that the record may have missed a failover which left this replica behind.
	Suspect bool
	// Foreign says that the replica's epoch is a token of another shard.
	Foreign bool
}

// A Role says what may become of an offer.
type Role uint8

const (
	Willing  Role = iota
	Spent         // The replica has been tried as often as it may be. It gets another try only if no other replica can have the shard.
	Excluded      // A pause or a policy keeps the shard for another node.
	Unfit         // The replica cannot lead, but its answer counts towards the quorum.
)

// A Vacancy is all that the rule sees.
type Vacancy struct {
	*Record
	Offers []Offer // At most 64.
	// Ceiling is the highest token that the shard can have had. If Fresh, the cluster knows of no lease of the shard's own.
	Ceiling uint64
	Fresh   bool
	// HistoryLost says that the cluster has been restored or has given up history, so that even a Fresh shard may have been led.
	HistoryLost bool
	// Lag is the max_lag that is in force, if any.
	Lag *uint64
	// NeedsSecond says that a pause keeps the shard for a holder that has restarted, and that there are other replicas.
	NeedsSecond bool
	// Declared has the quorums that the candidacies declare, if the record has none that can be trusted.
	Declared []Quorum
}

// An Obstacle is why an offer cannot win.
type Obstacle uint8

const (
	NoObstacle Obstacle = iota
	NoOffers
	Misfits        // Too many offers cannot be compared. See Record.Fits.
	Unmeasured     // The last holder may have got anywhere, and has yet to answer.
	Unproven       // The furthest offer is beyond its replica's mark.
	Outrun         // A replica that cannot have the shard is further.
	Short          // The offer has not reached the known position.
	NoQuorum       // Too few members have answered.
	NoSecondAnswer // The replica may have lost writes, and no other replica has answered.
	Absent         // A replica that the record cannot do without has not answered, or may be further.
	Tokenless      // A replica has data and no token, and says that it may have more.
	notFurthest    // Another offer can say why the shard waits.
)

// A Verdict has a bit for each offer that may be granted the shard. If there are none, it says why, and names a node if one is the cause.
type Verdict struct {
	Winners uint64
	Why     Obstacle
	Node    string
}

// Wins reports whether the offer at that index may be granted the shard.
func (v Verdict) Wins(i int) bool { return v.Winners&(1<<i) != 0 }

// Choose returns the offers that may be granted the shard, or else the reason why the shard must wait.
func (v *Vacancy) Choose() Verdict {
	if misfit := v.outnumberedBy(); misfit != nil {
		return Verdict{Why: Misfits, Node: misfit.Node}
	}
	verdict := Verdict{Why: NoOffers}
	var furthest *Offer
	for i := range v.Offers {
		o := &v.Offers[i]
		if o.Role > Spent || !v.fits(o) {
			continue
		}
		why, node := v.obstacleTo(o)
		if why == NoObstacle {
			verdict.Winners |= 1 << i
		} else if why != notFurthest && (furthest == nil || v.claim(furthest.Position).Below(v.claim(o.Position))) {
			furthest, verdict.Why, verdict.Node = o, why, node
		}
	}
	if verdict.Winners != 0 {
		return Verdict{Winners: verdict.Winners}
	}
	return verdict
}

func (v *Vacancy) obstacleTo(o *Offer) (Obstacle, string) {
	sure, rival := v.Sure(o), v.rivalAhead(o)
	switch short := !v.nearEnough(o); {
	case v.Unmeasured != "" && !v.Quorum.Set() && (v.Kind != None || o.Kind != None) && !v.hasOffered(v.Unmeasured):
		return Unmeasured, v.Unmeasured
	case (rival != nil || short) && sure != v.claim(o.Position):
		return Unproven, o.Node
	case rival != nil && rival.Role != Willing:
		return Outrun, rival.Node
	case rival != nil:
		return notFurthest, ""
	case short:
		return Short, o.Node
	case v.final():
		return NoObstacle, ""
	case v.Quorum.Set() && !v.elects(o):
		return NoQuorum, o.Node
	case v.NeedsSecond && len(v.Offers) == 1:
		return NoSecondAnswer, o.Node
	}
	return v.unknownTo(o)
}

// final reports whether the last holder stopped at the known position. It did not if a replica has more of that epoch.
func (v *Vacancy) final() bool {
	return v.Final && !slices.ContainsFunc(v.Offers, func(o Offer) bool {
		return o.Kind >= Ordered && o.Kind == v.Kind && o.Epoch == v.Known.Epoch && o.Offset > v.Known.Offset
	})
}

// rivalAhead returns an offer that may have writes which this one lacks, or nil (line 2).
func (v *Vacancy) rivalAhead(o *Offer) *Offer {
	sure, whole := v.Sure(o), v.Reaches(o) && v.final()
	for i := range v.Offers {
		rival := &v.Offers[i]
		if rival == o || rival.Role == Unfit || !v.fits(rival) {
			continue
		}
		claim := v.claim(rival.Position)
		switch {
		case rival.Role == Excluded && rival.Had != nil: // A move's target must not keep a paused shard from its holder.
			claim = v.claim(*rival.Had)
		case rival.Role == Spent && rival.Had != nil: // It may have taken writes before it failed, so its offset counts, and only its tokens do not.
			claim = v.claim(Position{rival.Had.Epoch, rival.Offset})
		case whole && v.Sure(rival).Offset < v.Known.Offset: // The last holder wrote past the rival's mark, so whatever the rival has past that mark is of a history that was given up.
			claim = v.Sure(rival)
		}
		bounded := whole || v.Quorum.Set() || v.Lag != nil && sure.Within(*v.Lag, claim)
		if sure.Below(claim) && (rival.Role != Spent || !bounded) {
			return rival
		}
	}
	return nil
}

// Reaches reports whether an offer is sure to have all that the known position covers.
func (v *Vacancy) Reaches(o *Offer) bool { return v.within(0, o) }

// nearEnough reports whether an offer reaches the known position, or is within the max_lag of it where that is enough (line 4).
func (v *Vacancy) nearEnough(o *Offer) bool {
	if v.Lag == nil || v.Quorum.Set() {
		return v.Reaches(o)
	}
	return v.within(*v.Lag, o)
}

// within reports whether an offer is at most lag behind the known position. It compares offsets alone, unless both have an epoch.
func (v *Vacancy) within(lag uint64, o *Offer) bool {
	if o.Kind == Paired && (v.Kind == Paired || v.Known.Epoch > 0) {
		return Position{o.Epoch, v.Sure(o).Offset}.Within(lag, v.Known)
	}
	return v.Sure(o).bare().Within(lag, v.Known.bare())
}

// elects reports whether enough members of the quorum have answered that they have no more than this offer (lines 6 and 7).
func (v *Vacancy) elects(o *Offer) bool {
	votes, unrestarted := 0, 0
	for i := range v.Offers {
		if voter := &v.Offers[i]; v.Quorum.Has(voter.Node) && v.vouches(voter, o) {
			votes++
			if !voter.Restarted && !v.lacksToken(voter) {
				unrestarted++
			}
		}
	}
	return Elects(len(v.Quorum.Members), v.Quorum.Copies, votes, unrestarted)
}

// vouches reports whether a voter's answer shows that it has no more than an offer.
func (v *Vacancy) vouches(voter, o *Offer) bool {
	return v.fits(voter) && !v.tokenless(voter) && (voter == o || !v.Sure(o).Below(v.claim(voter.utmost())))
}

// lacksToken reports whether a replica has no token, though the shard has been led. It may have been emptied without a word.
func (v *Vacancy) lacksToken(o *Offer) bool {
	return o.Kind == Paired && o.Epoch == 0 && v.Known.Epoch > 0
}

// tokenless reports whether such a replica has data. That may be the shard's latest, from which only the token has been deleted.
func (v *Vacancy) tokenless(o *Offer) bool { return v.lacksToken(o) && o.Offset > 0 }

// utmost is the furthest that the replica may be.
func (o *Offer) utmost() Position {
	return Position{o.Epoch, o.Offset + min(o.Unsure, math.MaxUint64-o.Offset)}
}

// Elects reports whether so many members of a quorum, of which so many have not restarted, have every confirmed write among them.
func Elects(members, copies, votes, unrestarted int) bool {
	return unrestarted > members-copies || votes == members
}

// HasEveryWrite reports whether a winner is known to lack nothing that was confirmed, so that no other replica need be waited for.
func (v *Vacancy) HasEveryWrite(o *Offer) bool {
	return v.Reaches(o) && (v.Quorum.Set() || v.final())
}

// Sure returns how much of the shard's history an offer is known to have, in the terms in which this vacancy compares offers.
func (v *Vacancy) Sure(o *Offer) Position {
	switch {
	case v.byEpochs():
		return o.Position
	case o.Kind == Bare && (o.Suspect || v.Restored && v.offersDiffer()): // A failover that the record has missed may have left it on a fork.
		return Position{}
	}
	return Position{Offset: v.Proven(o.Node, o.Reading)}
}

// claim returns a position in the terms in which this vacancy compares offers.
func (v *Vacancy) claim(p Position) Position {
	if v.byEpochs() {
		return p
	}
	return p.bare()
}

// byEpochs reports whether offers are compared by epoch. They always are once the record is Paired. Before that, every offer
// must have an epoch. If the record has marks, a willing replica must also have the token of the last grant that left any. The
// holder of that grant may have stored no token, and epochs would then not show the fork that the marks stand for.
func (v *Vacancy) byEpochs() bool {
	if v.Kind == Paired {
		return true
	}
	recent := !v.Marked()
	for i := range v.Offers {
		o := &v.Offers[i]
		if o.Kind != Paired {
			return false
		}
		recent = recent || o.Role == Willing && o.Epoch >= v.MarkedAt && o.Epoch <= v.Ceiling
	}
	return recent
}

// Fits reports whether a reading can be compared with those of the shard's other replicas. An epoch above the ceiling is of another
// shard or cluster. A bare number may be of a fork, and a shard that has epochs or a quorum keeps no marks that would show that.
func (r *Record) Fits(reading Reading, ceiling uint64) bool {
	if reading.Kind == Paired {
		return reading.Epoch <= ceiling
	}
	return r.Kind != Paired && (reading.Kind == Ordered || !r.Quorum.Set())
}

func (v *Vacancy) fits(o *Offer) bool { return !o.Foreign && v.Fits(o.Reading, v.Ceiling) }

// outnumberedBy returns an offer that does not fit, if the shard must wait because of such offers. Usually
// they count as declines. But if they are the majority, or the shard has had no lease here, it is more
// likely that the cluster lacks their history. The offers that do fit are then the stale or empty ones.
func (v *Vacancy) outnumberedBy() (misfit *Offer) {
	count := 0
	for i := range v.Offers {
		if o := &v.Offers[i]; !v.fits(o) {
			misfit = o
			count++
		}
	}
	if v.Fresh || slices.ContainsFunc(v.Offers, func(o Offer) bool { return o.Foreign }) || 2*count > len(v.Offers) {
		return misfit
	}
	return nil
}

func (v *Vacancy) hasOffered(node string) bool {
	return slices.ContainsFunc(v.Offers, func(o Offer) bool { return o.Node == node && o.Role != Unfit && v.fits(&o) })
}

// ForcedSuccessor returns the offer that should have the shard if its loss is accepted, or nil. It is the one that is sure of the most.
func (v *Vacancy) ForcedSuccessor() (best *Offer) {
	trustMisfits := v.outnumberedBy() != nil
	for i := range v.Offers {
		o := &v.Offers[i]
		if o.Role == Excluded {
			return nil // The operator should end the pause first, which may lose nothing.
		}
		if o.Role > Spent || !trustMisfits && !v.fits(o) {
			continue
		}
		if best == nil || o.Role < best.Role || o.Role == best.Role && v.ahead(o, best) {
			best = o
		}
	}
	return best
}

func (v *Vacancy) ahead(a, b *Offer) bool {
	if v.Sure(a) != v.Sure(b) {
		return v.Sure(b).Below(v.Sure(a))
	}
	return b.Below(a.Position)
}
