package succession

// A Choice is what the log must know of how a winner was chosen. It travels in the same command as the grant.
type Choice struct {
	// The position is the winner's, and the kind is the one that the shard has from now on.
	Reading
	// Parted is the offset up to which the winner is sure to have the shard's history. Covered names the replicas that offered no more.
	Parted  uint64
	Covered []string
	// First says that the shard has had no holder, so that no replica can have writes which this grant gives up.
	First bool
	// MaxLag is the bound that the candidates ask for, if the winner's position is to be the first that it is measured from.
	MaxLag *uint64
	// Declared says that the quorum which the winner declares, if any, becomes the shard's.
	Declared bool
}

// ChoiceOf returns the Choice to log for the offer that has won, or that an operator has forced, and whether the log needs it.
// first becomes the Choice's First. allPaired says that every replica of the shard, live or not, is known to give epochs.
func (v *Vacancy) ChoiceOf(o *Offer, forcedSuccessor, first, allPaired bool) (c Choice, needed bool) {
	c = Choice{Reading: Reading{o.Position, v.kindAfter(o, forcedSuccessor, first || allPaired || len(v.Declared) > 0)}, Parted: v.Sure(o).Offset, First: first}
	if o.Epoch > v.Ceiling {
		c.Position = Position{} // The shard's tokens may never reach that epoch.
	}
	if c.Kind == Bare {
		c.Position = o.bare()
		for i := 0; i < len(v.Offers) && !v.Final; i++ { // After a final position the standbys go on receiving, so an offer covers nothing.
			if other := &v.Offers[i]; other.Offset <= c.Parted && v.fits(other) && (other.Kind != Paired || other.Epoch <= o.Epoch) {
				c.Covered = append(c.Covered, other.Node)
			}
		}
	}
	if v.Known.IsZero() {
		c.MaxLag = v.Lag
	}
	c.Declared = len(v.Declared) > 0 && c.Kind >= Ordered
	return c, c.Declared || forcedSuccessor || c.Kind != v.Kind || c.Kind == Bare || c.MaxLag != nil || v.Unmeasured != "" || len(v.Marks) > 0
}

func (v *Vacancy) kindAfter(o *Offer, forcedSuccessor, maySwitch bool) Kind {
	switch {
	case v.Kind == Paired && forcedSuccessor:
		return o.Kind
	case v.byEpochs() && (v.Kind == Paired || maySwitch || v.Kind == None && o.Epoch == v.Ceiling): // The last holder stored its token.
		return Paired
	case v.Quorum.Set() && v.fits(o):
		return Ordered
	}
	var has [Paired + 1]bool
	for i := range v.Offers {
		has[v.Offers[i].Kind] = true
	}
	switch {
	case has[Bare], has[Paired] && !has[Ordered] && v.Kind != Ordered:
		return Bare
	case has[Ordered], has[Paired]:
		return Ordered
	case forcedSuccessor:
		return None
	}
	return v.Kind
}

// A Grant is the beginning of a lease.
type Grant struct {
	Winner string
	Token  uint64
	// Choice is the zero one if the winner made no offer, or the log did not need it.
	Choice
	Chosen bool
	// Accepted says that an operator has accepted the loss.
	Accepted bool
	// Replicas names the nodes that stand for the shard, or are kept for it. It is read only if the shard's kind will be Bare.
	Replicas []string
	// Quorum is the one that the winner declares. It is read only if the Choice says so.
	Quorum Quorum
}

// Settled reports whether a grant with no Choice would leave the record as it is, as nearly all do.
func (r *Record) Settled() bool {
	return !r.Final && !r.Restored && !r.Orphaned && r.Missed == 0 && r.Unmeasured == "" && r.Kind != Bare && len(r.Marks) == 0
}

// Granted updates the record for a grant. It applies an accepted loss (line 8), and switches the shard to epochs if the choice says so.
func (r *Record) Granted(g Grant) {
	kind := r.Kind
	if g.Chosen {
		kind = g.Kind
	}
	if kind == Paired && r.Kind != Paired && (r.Marked() || r.Known.Epoch == 0 && r.Known.Offset > 0) {
		r.Known.Epoch = g.Epoch // The marks end here, so the known position must from now on keep out the forks that they stood for.
	}
	if kind == Bare {
		r.mark(g)
	} else {
		r.Marks, r.MarkedAt = nil, 0
	}
	r.Kind = kind
	if g.MaxLag != nil && r.Known.IsZero() {
		r.Bounded, r.MaxLag = true, *g.MaxLag
		r.raise(g.sure())
	}
	if r.Unmeasured != "" && !r.Quorum.Set() { // The winner has all that the unmeasured holder has, and may yet fail its promotion.
		r.raise(g.sure())
	}
	r.Final, r.Restored, r.Orphaned, r.Unmeasured, r.Missed = false, false, false, "", 0
	if g.Declared && g.Quorum.Set() { // The winner has every write so far, and confirms each later one under that quorum.
		r.Quorum, r.QuorumSetAt, r.ReadAt, r.Restarts = g.Quorum, g.Token, g.Token-1, nil
		r.raise(g.Position)
	}
	if g.Accepted {
		r.accept(g)
	}
}

func (g Grant) sure() Position {
	if g.Kind == Bare {
		return Position{Offset: g.Parted}
	}
	return g.Position
}

// accept makes the history of a forced successor the shard's. If that node then fails, no replica behind it can win, and any replica ahead of it may.
func (r *Record) accept(g Grant) {
	r.Prove(g.Winner, g.Token)
	r.Known, r.Exact = g.Position, false
	r.ReadAt, r.Restarts = g.Token, nil
	if r.Kind < Ordered {
		r.Quorum = Quorum{}
	}
}
