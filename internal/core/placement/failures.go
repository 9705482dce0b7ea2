package placement

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/succession"
)

// A lease that ends though nobody asked for that is a failure of its holder's. The furthest candidate is tried again after
// one, ever more slowly, because any other would lose writes. Once it has had its tries, the others have theirs if the rule allows.
//
// Unless the node says so, the leader cannot see whether a promotion succeeded, so it goes by how long each lease lasted.

const (
	// A candidate that has just failed, and declines, is asked again for this long.
	recoveryTime = 2 * time.Second
	// A candidate is invited again at once after its first failure, and then after pauses that double between these. The
	// longest is short, since it delays a shard's only candidate when that has been mended.
	minPause, maxPause = 500 * time.Millisecond, 2 * time.Second

	// A failure is one strike, or two if the lease is known to have been shorter than briefReign. A candidate has had its tries
	// when it has maxStrikes, over at least minTrial. That takes three to five failures, or six that come at once.
	briefReign = 10 * time.Second
	maxStrikes = 5
	minTrial   = 5 * time.Second
	// When all have had their tries the furthest goes on trying, and each of the others has a turn this often.
	turnEvery = 30 * time.Second

	// After so many failures a shard counts as unled, until a lease has lasted for twice the last one and minSettling.
	restlessAfter = 3
	minSettling   = 3 * time.Second

	// A shard's failures are forgotten when it has had none for this long: three times the default for a promotion under `tenure hold`.
	forgetAfter = 3 * time.Minute
	// After a promotion that has failed they are kept for this long, in case the next lease is only a slower failure of the same kind.
	longestPromotion = 2 * time.Hour
	// Each troubled shard is looked at this often.
	troubleEvery = 500 * time.Millisecond
)

// troubles has a record for each shard that has lately had a failure, and for no other.
type troubles struct {
	of       map[lease.ShardID]*trouble
	rounds   queue[wait] // Each of those, once.
	restless map[lease.ShardID]bool
}

type trouble struct {
	name      string // The shard's id may be given to another.
	failures  []failures
	total     int
	token     lease.Token   // The last that was seen to be granted...
	changedAt mono.Instant  // ...and when that was, or when it ended.
	failedAt  mono.Instant  // The last failure...
	revision  uint64        // ...the revision then...
	lastReign time.Duration // ...how long that lease had lasted...
	neverLed  bool          // ...and whether its promotion had failed.
	askedAt   mono.Instant  // When those that are down were last canvassed.
}

// failures are those of one candidate with one shard.
type failures struct {
	node           lease.NodeID
	count, strikes int
	first, last    mono.Instant
	down           bool // The last was a release, and the candidate has made no offer since.
	mayPass        bool // The last was a release that did not say that the replica is down.
	runs           bool // The last gave no reason, though the node tells of its promotions. So the replica has led, and has not died.
	// If its latest promotions have all failed, this is what it offered for the first of them.
	offered *succession.Position
	idle    [2]lease.Token // The last of those, and the one before that whose token it had stored, if any.
}

// had returns where the candidate stood before those promotions, if the reading has one of their tokens. It has gained nothing else since.
func (f failures) had(r succession.Reading) *succession.Position {
	if r.Kind != succession.Paired || r.Epoch == 0 || !slices.Contains(f.idle[:], lease.Token(r.Epoch)) {
		return nil
	}
	return f.offered
}

// noteOffer takes the bid that has won a shard, which may be nil. The promotion may fail, and leave the replica with a higher epoch.
func (c *Chooser) noteOffer(id lease.ShardID, won *bid) {
	if won != nil && won.reading.Kind == succession.Paired && c.node(won.node).tells {
		c.offered[id] = won.reading.Position
	} else if len(c.offered) > 0 {
		delete(c.offered, id)
	}
}

// trouble returns the shard's record, or nil.
func (c *Chooser) trouble(id lease.ShardID) *trouble {
	if t := c.troubles.of[id]; t != nil && t.name == c.leaderState.Shard(id).Name {
		return t
	}
	return nil
}

func (t *trouble) all() []failures {
	if t == nil {
		return nil
	}
	return t.failures
}

func (t *trouble) by(n lease.NodeID) failures {
	if i := slices.IndexFunc(t.all(), func(f failures) bool { return f.node == n }); i >= 0 {
		return t.failures[i]
	}
	return failures{node: n}
}

func (t *trouble) without(n lease.NodeID) []failures {
	return slices.DeleteFunc(t.failures, func(f failures) bool { return f.node == n })
}

func (f failures) spent() bool { return f.strikes >= maxStrikes && f.last.Sub(f.first) >= minTrial }

// pausedUntil is when the candidate may be invited again.
func (f failures) pausedUntil() mono.Instant {
	if f.count < 2 {
		return 0
	}
	return f.last.Add(min(minPause<<min(f.count-2, 8), maxPause))
}

// waivesLag reports whether a replica offers all that is known, and has only failed its checks. A wrong check fails every replica of every shard
// alike, so a max_lag would lose writes all over the fleet and mend nothing. Its standbys can fetch those writes, and may win once they have.
func (t *trouble) waivesLag(all *ballot) bool {
	return slices.ContainsFunc(t.all(), func(f failures) bool { return f.runs && all.of(f.node) != nil && all.Reaches(all.of(f.node)) })
}

// excuses reports whether a candidate that makes no offer is not waited for: it has given the shard up because it failed, and has had its time to recover.
func (t *trouble) excuses(now mono.Instant, n lease.NodeID) bool {
	f := t.by(n)
	return f.down && (!f.mayPass || now.Sub(f.last) >= recoveryTime)
}

// noteRecovery takes any bid. An offer shows that the node's replica is up, unless it is from before the shard's last failure.
func (c *Chooser) noteRecovery(id lease.ShardID, n lease.NodeID, answer *pb.BidRequest_Bid) {
	t := c.trouble(id)
	if t == nil || answer.Decline || answer.CanvassedAt != 0 && answer.CanvassedAt < t.revision {
		return
	}
	if i := slices.IndexFunc(t.failures, func(f failures) bool { return f.node == n }); i >= 0 {
		t.failures[i].down = false
	}
}

// askTheDown canvasses the live candidates that are down, and reports whether there are any. At the next failover one that has been
// mended must be waited for, and one that is still hung must not.
func (c *Chooser) askTheDown(now mono.Instant, id lease.ShardID) (some bool) {
	s, t := c.leaderState.Shard(id), c.trouble(id)
	due := t != nil && now.Sub(t.askedAt) >= probeEvery
	for _, f := range t.all() {
		if f.down && f.node != s.Holder && c.hasSay(now, s, s.Candidate(f.node)) {
			some = true
			if due && s.Token != 0 && c.inquiries[id].answer(f.node) == nil { // Otherwise it is being asked already.
				t.askedAt = now
				c.AskPosition(now, f.node, s.Name)
			}
		}
	}
	return some
}

// forget leaves of the failures only who is still down.
func (t *trouble) forget() {
	t.total = 0
	t.failures = slices.DeleteFunc(t.failures, func(f failures) bool { return !f.down })
	for i, f := range t.failures {
		t.failures[i] = failures{node: f.node, down: true}
	}
}

// giveATurn marks as overdue the spent offer that has gone untried for longest, if that is long enough. Its fault may have passed.
func (t *trouble) giveATurn(now mono.Instant, offers []offer) {
	var oldest *offer
	for i := range offers {
		if o := &offers[i]; o.standing == spent && (oldest == nil || t.by(o.node).last < t.by(oldest.node).last) {
			oldest = o
		}
	}
	if oldest != nil && now.Sub(t.by(oldest.node).last) >= turnEvery {
		oldest.standing = overdue
	}
}

// noteEnding takes a shard that has just fallen vacant, and the token that it had.
func (c *Chooser) noteEnding(now mono.Instant, id lease.ShardID, token lease.Token) {
	s, t, failed := c.leaderState.Shard(id), c.trouble(id), c.failed(now, id, token)
	defer delete(c.offered, id)
	switch {
	case t == nil, s.Ending == lease.NeverLed:
	case now.Sub(t.failedAt) >= forgetAfter:
		t.forget()
	case s.Ending == lease.HandedOver: // A holder has led for as long as was wanted, which ends the run of failures.
		t.failures = t.without(s.LastHolder)
		t.total = 0
		t.reprieve()
	case !failed, t.by(s.LastHolder).count == 0 && now.Sub(t.changedAt) >= turnEvery:
		t.reprieve()
	}
	if failed {
		c.noteFailure(now, id, token)
	}
}

// reprieve gives one more try to each candidate that has had its tries. Another has led since, so it may have been mended, and be the furthest.
func (t *trouble) reprieve() {
	for i := range t.failures {
		t.failures[i].strikes = min(t.failures[i].strikes, maxStrikes-1)
	}
}

// failed reports whether a vacant shard's last lease, which had the token, ended in a failure that is worth a record.
func (c *Chooser) failed(now mono.Instant, id lease.ShardID, token lease.Token) bool {
	switch s := c.leaderState.Shard(id); {
	case s.Ending == lease.Unknown, s.Ending == lease.HandedOver, s.Ending == lease.Ousted:
		return false
	case s.Ending == lease.Lost, s.Candidate(s.LastHolder) == nil: // Whoever releases for a dead node withdraws it too, and it may be restarted.
		// If every candidate is silent, the fault is not the holder's.
		return c.node(s.LastHolder).losses.repeated(now, token, c.leaderState.Revision()) && c.hasOther(now, s)
	case s.Ending == lease.Released: // It may have shared a call with one that nobody had asked for.
		return !c.askedFor(now, id, s.LastHolder, token)
	default:
		return true
	}
}

// losses are the times that a node has lost leases by dying or falling silent. The first is no shard's trouble, or a lost zone
// would leave a record for each of its shards. But a node that dies of each promotion must not be chosen for ever.
type losses struct {
	at               mono.Instant
	latest, previous uint64 // The revisions at which they began. The previous is zero unless it was recent.
}

// repeated takes the loss of a lease, and reports whether that was granted after another recent loss.
func (l *losses) repeated(now mono.Instant, token lease.Token, revision uint64) bool {
	if uint64(token) > l.latest {
		l.previous = 0
		if now.Sub(l.at) < forgetAfter {
			l.previous = l.latest
		}
		l.at = now
		l.latest = revision
	}
	return l.previous != 0 && uint64(token) > l.previous
}

// noteFailure takes a vacant shard whose last lease had the token.
func (c *Chooser) noteFailure(now mono.Instant, id lease.ShardID, token lease.Token) {
	s, t := c.leaderState.Shard(id), c.trouble(id)
	if t == nil {
		if c.troubles.of[id] == nil {
			c.troubles.rounds.push(wait{id, now.Add(troubleEvery)})
		}
		t = &trouble{name: s.Name, changedAt: now.Add(-briefReign)}
		c.troubles.of[id] = t
	} else if t.token != token {
		t.changedAt = now // It was granted and ended in one step.
	}
	t.total++
	t.failedAt = now
	t.revision = c.leaderState.Revision()
	t.lastReign = now.Sub(t.changedAt)
	t.neverLed = s.Ending == lease.NeverLed
	t.changedAt = now

	f := t.by(s.LastHolder)
	if f.count == 0 {
		f.first = s.VacatedAt()
	}
	f.count++
	f.strikes++
	if t.lastReign < briefReign {
		f.strikes++
	} else if t.neverLed && t.lastReign >= turnEvery {
		f.strikes += maxStrikes // The shard cannot wait for five such tries.
	}
	switch offered, known := c.offered[id]; {
	case !t.neverLed || !known:
		f.offered = nil
	case f.had(succession.Reading{Kind: succession.Paired, Position: offered}) != nil:
		f.idle = [2]lease.Token{token, lease.Token(offered.Epoch)}
	default:
		f.idle, f.offered = [2]lease.Token{token}, &offered
	}
	f.last = s.VacatedAt()
	f.runs = s.Ending == lease.Released && c.node(f.node).tells && s.Candidate(f.node) != nil
	f.mayPass = s.Ending == lease.Released || t.neverLed
	f.down = f.mayPass || s.Ending == lease.ReplicaDown
	t.failures = append(t.without(f.node), f)
}

// noteReign keeps the count of restless shards true for one that has changed, or has had time to settle.
func (c *Chooser) noteReign(now mono.Instant, id lease.ShardID) {
	s, t := c.leaderState.Shard(id), c.trouble(id)
	if t != nil && s.Token > t.token {
		t.token = s.Token
		t.changedAt = now
	}
	if t != nil && s.Token != 0 && t.total >= restlessAfter && now.Sub(t.changedAt) < min(2*t.lastReign+minSettling, forgetAfter) {
		c.troubles.restless[id] = true
	} else {
		delete(c.troubles.restless, id)
	}
}

func (c *Chooser) reviewTroubles(now mono.Instant) {
	for id := range due(&c.troubles.rounds, now, sliceSize/8) {
		t, down := c.troubles.of[id], c.askTheDown(now, id)
		if since := now.Sub(t.failedAt); since < forgetAfter || t.neverLed && c.leaderState.Shard(id).Token != 0 && since < longestPromotion {
			c.troubles.rounds.push(wait{id, now.Add(troubleEvery)})
		} else if down {
			t.forget()
			c.troubles.rounds.push(wait{id, now.Add(troubleEvery)})
		} else {
			delete(c.troubles.of, id)
		}
		c.noteReign(now, id)
	}
}
