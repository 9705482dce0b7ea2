package client

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/metadata"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/queue"
	"tenure/internal/core/timing"
	"tenure/internal/network/routes"
)

// An Update is the next part of the map of holders. See [Conn.Follow].
type Update struct {
	// Anew says that a list of all the holders begins, and replaces whatever came before it.
	Anew bool
	// Revision is the one at which the map is exact once this update has been applied. It is zero until the list is whole.
	Revision uint64
	// Current says that a server vouched within the last second, on the word of a leader with a majority, that the map lacked nothing.
	Current bool

	vouched  time.Time // When a server last did so, if this update tells of that.
	messages []*pb.WatchResponse
}

// Each decodes the update, and visits its routes in the order in which they are to be applied. A vacant shard has the zero Route.
// The strings share their memory with many others, so use [strings.Clone] on any that is to be kept.
func (u *Update) Each(visit func(shard string, route Route)) error {
	for _, m := range u.messages {
		for _, page := range m.Pages {
			if err := routes.Read(page, func(shard string, r routes.Route) { visit(shard, Route(r)) }); err != nil {
				return err
			}
		}
		for _, lease := range m.Holders { // A server that does not know the packed form answers in the plain one.
			visit(lease.Shard, routeOf(lease))
		}
		for _, change := range m.Changes {
			visit(change.Lease.GetShard(), routeOf(change.Lease))
		}
	}
	return nil
}

const (
	// A server speaks four times a second. After this much silence another is asked beside it, and then one more after each askAgain.
	askAfter, askAgain = 600 * time.Millisecond, 250 * time.Millisecond
	// About this often, a caller that is not at the server which it prefers tries a better one.
	moveEvery = 10 * time.Second
	// A caller whose server leads, or is being removed, tries another within this long. A new leader has a ttl until it needs all of its
	// cores, and a newcomer is a learner for two seconds. Thousands of handshakes take about that long, and are best made while the old
	// server still sends changes.
	leaveWithin = 1500 * time.Millisecond
	// See Update.Current.
	currentFor = time.Second
	// While the caller is busy, this much is read for its next update.
	aheadMessages, aheadBytes = 256, 1 << 20
)

// Follow hands each the holders of the shards with the prefix, and then keeps it told of who holds them. It is what a [Router] runs on,
// for a program that has a table of its own. Unlike [Conn.Watch] it may leave out a change that a later one has overtaken.
// The changes that come while each is running are handed to its next call together, so it may take seconds without falling further behind.
//
// Any server will do, and callers spread themselves over those that do not lead. When one fails or falls silent, Follow goes on at another
// from the revision that it has reached. It lists again only if no server has the changes since then. Revisions never fall, unless the
// cluster has lost history, and then a new list begins.
//
// It returns only with an error: that of ctx or of each, [ErrSupplanted], or a refusal.
func (c *Conn) Follow(ctx context.Context, prefix string, each func(*Update) error) error {
	if trouble := c.awaitID(ctx, true); trouble != nil {
		return giveUp(whyEnded(ctx), trouble)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer c.keepFollowing()
	f := &following{conn: c, ctx: ctx, prefix: prefix, each: each, heard: make(chan hearing, aheadMessages), taps: map[string]*tap{}, tried: map[string]bool{}}
	f.lacks = map[string]bool{}
	f.ahead = semaphore.NewWeighted(aheadBytes)
	f.hedge = time.NewTimer(0)
	f.move = time.NewTimer(untilMove())
	for {
		var err error
		select {
		case h := <-f.heard:
			err = f.hearAll(h)
		case <-f.hedge.C:
			err = f.askAnother()
		case <-f.move.C:
			f.tryBetter()
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return giveUp(whyEnded(ctx), f.trouble)
		} else if err != nil {
			return err
		}
	}
}

// silenceBorne is how long a stream may say nothing before another server is asked.
func (c *Cluster) silenceBorne() time.Duration {
	if c.SlowPulse {
		return askAfter + timing.SlowRouterPulse - timing.RouterPulse
	}
	return askAfter
}

// following is one call of Follow.
type following struct {
	conn   *Conn
	ctx    context.Context
	prefix string
	each   func(*Update) error

	heard   chan hearing
	ahead   *semaphore.Weighted // The bytes in heard.
	next    *Update             // What is being gathered for each.
	taps    map[string]*tap     // The open ones, by address.
	source  *tap                // The one that is listened to, if any. It is the last to have begun to speak.
	hedge   *time.Timer
	move    *time.Timer
	reached uint64 // The last revision that each was given, or zero while a list is unfinished.
	within  string // The prefix of the map so far, if a certificate has narrowed it.
	highest uint64 // Of all that it has been given. It is given none lower, unless the cluster has lost that history.

	patience patience

	lacks map[string]bool // The servers that have said that the changes after reached are gone.

	// A round asks each server once. It ends when one has served for a while, or all have failed.
	tried   map[string]bool
	gone    bool // One of them lacked the changes after reached.
	relist  bool // So did one in the last round, and none served.
	began   time.Time
	rounds  int // That have failed, in a row.
	trouble error
}

// A tap is one stream.
type tap struct {
	address string
	cancel  context.CancelFunc
	better  bool      // It is wanted even though the source speaks.
	anew    bool      // It begins with a list, of which nothing has been handed on.
	exits   []string  // The servers to try in its place, soon and in this order.
	since   time.Time // When it became the source.
	within  string
	held    []*pb.WatchResponse

	rival  bool // It was opened to race a list: see rivals.go.
	rivals int  // How many have raced its own.
	listed int  // The bytes of its pages so far.
}

// A hearing is a tap's next message, or else why it has ended.
type hearing struct {
	*tap
	message *pb.WatchResponse
	sent    time.Time
	again   bool
	err     error
}

func (h hearing) weight() int64 { return min(int64(h.message.SizeVT()), aheadBytes) }

// hearAll takes a hearing and those that wait behind it, so that a slow caller gets fewer updates, and not older ones.
func (f *following) hearAll(h hearing) error {
	err := f.hear(h)
	for waiting := len(f.heard); waiting > 0 && err == nil; waiting-- {
		err = f.hear(<-f.heard)
	}
	return cmp.Or(f.deliver(), err)
}

func (f *following) hear(h hearing) error {
	f.ahead.Release(h.weight())
	h.within = cmp.Or(h.within, h.message.GetWithin())
	switch {
	case f.taps[h.address] != h.tap:
		return nil
	case h.message == nil:
		return f.lose(h)
	case h.anew && f.reached != 0 && isEmpty(h.message): // The list waits for its turn, and another server may yet have the changes.
		return nil
	}
	for _, page := range h.message.Pages {
		h.listed += len(page)
	}
	if f.trails(h) {
		h.held = append(h.held, h.message)
		return nil
	}
	for _, other := range f.taps {
		if other != h.tap && (h.tap != f.source || !other.better || other.rival && h.message.Revision != 0) {
			f.close(other)
		}
	}
	if h.tap != f.source {
		f.source = h.tap
		h.since = time.Now()
	} else if time.Since(h.since) > backpressure.MaxRetry {
		f.beginRound(0)
	}
	f.hedge.Reset(f.conn.cluster.silenceBorne())
	if h.message.Server != nil || f.listing() && h.message.Revision != 0 { // A list has had the move timer for its rivals.
		h.exits = f.conn.outranking(h.address)
		if len(h.exits) > 0 {
			f.move.Reset(rand.N(leaveWithin))
		} else if h.rival || h.rivals > 0 {
			f.move.Reset(untilMove())
		}
	}
	return f.handOn(h.tap, h.message, h.sent)
}

func isEmpty(m *pb.WatchResponse) bool { return m.Revision == 0 && len(m.Pages)+len(m.Holders) == 0 }

// handOn gives each a list as it comes, and gathers changes once they lead to a revision.
func (f *following) handOn(from *tap, message *pb.WatchResponse, sent time.Time) error {
	if isEmpty(message) {
		return nil
	}
	from.held = append(from.held, message)
	if message.Revision == 0 && !f.listing() {
		return nil
	}
	u := &Update{Anew: from.anew, Revision: message.Revision, messages: from.held}
	from.held = nil
	from.anew = false
	if u.Revision < f.reached && !u.Anew { // The last source went on while this one was being opened.
		return nil
	}
	if u.Revision < f.highest { // The list was asked for before another source had its say. The changes that follow will make it whole.
		u.Revision = 0
	}
	if u.Revision != 0 && !message.Unconfirmed {
		u.vouched = sent.Add(-time.Duration(message.AgeUs) * time.Microsecond)
	}
	listing := u.Anew || f.reached == 0
	f.reached = u.Revision
	if f.highest != 0 && f.within != from.within {
		f.conn.cluster.log().Warn("the certificate has changed which shards are followed", "prefix", from.within, "was", f.within)
	}
	f.within = from.within
	f.highest = max(f.highest, u.Revision)
	f.relist = false
	f.gone = false
	clear(f.lacks)
	f.gather(u)
	if listing {
		return f.deliver()
	}
	return nil
}

func (f *following) gather(u *Update) {
	if f.next != nil && !u.Anew {
		u.messages = append(f.next.messages, u.messages...)
		u.vouched = cmp.Or(u.vouched, f.next.vouched)
	}
	f.next = u
}

func (f *following) deliver() error {
	u := f.next
	if u == nil {
		return nil
	}
	f.next = nil
	u.Current = sleeplessNow().Sub(u.vouched) < currentFor
	err := f.each(u)
	if f.source != nil { // The caller's time is not the server's silence.
		f.hedge.Reset(f.conn.cluster.silenceBorne())
	}
	return err
}

// listing reports whether the source has yet to finish a list.
func (f *following) listing() bool { return f.source != nil && (f.source.anew || f.reached == 0) }

func (f *following) lose(h hearing) error {
	f.close(h.tap)
	gone := errors.Is(h.err, ErrRevisionGone)
	if pb.RefusalOf(h.err).GetHistoryLost() {
		gone = true
		f.highest = 0
	}
	if !h.again && !gone {
		return h.err
	}
	f.tried[h.address] = true
	f.gone = f.gone || gone
	f.lacks[h.address] = gone
	f.trouble = h.err
	if !h.better || f.source == nil {
		f.hedge.Reset(0)
	}
	return nil
}

func (f *following) close(t *tap) {
	t.cancel()
	delete(f.taps, t.address)
	if f.source == t {
		f.source = nil
	}
}

func (f *following) beginRound(failed int) {
	clear(f.tried)
	f.gone = false
	f.began = time.Now()
	f.rounds = failed
}

// askAnother is for when no server has spoken for a while.
func (f *following) askAnother() error {
	if f.listing() { // A page may be long on a slow link, and another server would begin the list again.
		return nil
	}
	if len(f.heard) > 0 || slices.ContainsFunc(slices.Collect(maps.Keys(f.taps)), f.conn.unread) {
		f.hedge.Reset(askAgain)
		return nil
	}
	awaitsList := f.reached != 0 && slices.ContainsFunc(slices.Collect(maps.Values(f.taps)), func(t *tap) bool { return t.anew })
	for _, address := range f.conn.sources() {
		if useless := awaitsList && f.lacks[address]; !useless && !f.tried[address] && f.taps[address] == nil {
			f.tried[address] = true
			f.open(address)
			f.hedge.Reset(askAgain)
			return nil
		}
	}
	if f.source == nil && (f.gone || awaitsList || len(f.taps) == 0) {
		return f.endRound()
	}
	return nil
}

func (f *following) endRound() error {
	if f.gone || len(f.taps) > 0 {
		f.relist = true
	} else if _, err := f.conn.search(f.ctx, f.conn.addresses()); errors.Is(err, ErrSupplanted) { // The search also asks the outside source.
		return err
	} else if err != nil && f.ctx.Err() == nil {
		f.trouble = err
	}
	rest := max(0, retryDelay(f.rounds, nil)-max(0, time.Since(f.began))) // The last rest may have been cut short.
	f.beginRound(f.rounds + 1)
	f.began = f.began.Add(rest)
	f.hedge.Reset(rest)
	return nil
}

func untilMove() time.Duration { return moveEvery/2 + rand.N(moveEvery) }

func (f *following) tryBetter() {
	f.move.Reset(untilMove())
	if f.listing() {
		f.tryRival()
		return
	}
	if f.source != nil && len(f.source.exits) > 0 {
		f.tryExit()
		return
	}
	if f.source == nil || f.relist || len(f.taps) > 1 {
		return
	}
	sources := f.conn.sources()
	if better := slices.Index(sources, f.source.address); better > 0 {
		f.open(sources[rand.N(better)]).better = true
	}
}

// tryExit opens a stream to the next server that might replace the source. It does not wait for the last that it tried, which may be a
// leader that has died. A newcomer that cannot serve yet is at least connected to, for when it is needed.
func (f *following) tryExit() {
	f.move.Reset(leaveWithin)
	if f.relist {
		return
	}
	if exit := queue.Shift(&f.source.exits); f.taps[exit] == nil {
		f.open(exit).better = true
	}
}

func (f *following) open(address string) *tap {
	request := &pb.WatchRequest{Prefix: f.prefix, AfterRevision: f.reached, Within: new(f.within), Packed: true, SlowPulse: f.conn.cluster.SlowPulse}
	if f.relist && f.lacks[address] {
		request.AfterRevision = 0
	}
	ctx, cancel := context.WithCancel(f.ctx)
	t := &tap{address: address, cancel: cancel, anew: request.AfterRevision == 0}
	f.taps[address] = t
	tell := func(h hearing) error {
		if err := f.ahead.Acquire(ctx, h.weight()); err != nil {
			return err
		}
		select {
		case f.heard <- h:
			return nil
		case <-ctx.Done():
			f.ahead.Release(h.weight())
			return ctx.Err()
		}
	}
	go func() {
		postmarks := f.conn.newPostmarks(ctx, address)
		again, err := f.conn.watchAt(ctx, address, request, &f.patience, func(m *pb.WatchResponse) error {
			return tell(hearing{tap: t, message: m, sent: postmarks.date(m)})
		})
		_ = tell(hearing{tap: t, again: again, err: err})
	}()
	return t
}

// watchAt is readWatch at one server. What that says of the cluster keeps the Conn current, so that it need not ask the leader.
func (c *Conn) watchAt(ctx context.Context, address string, request *pb.WatchRequest, p *patience, each func(*pb.WatchResponse) error) (again bool, err error) {
	server, err := c.Server(address)
	if err != nil {
		return false, err
	}
	worthWait := func() bool { return true } // Follow asks other servers meanwhile.
	again, err = readWatch(metadata.AppendToOutgoingContext(ctx, pb.ClusterHeader, c.clusterID()), server, request, p, worthWait, func(m *pb.WatchResponse) error {
		if m.Server != nil {
			c.weigh(address, m.Server)
		}
		return each(m)
	})
	refusal := pb.RefusalOf(err)
	again = again || refusal == nil // The address may have gone to another program, whose errors say nothing of the cluster.
	switch {
	case !again || ctx.Err() != nil:
	case err == errWatchSilent: // The server may only be busy, and thousands of new handshakes would make it busier.
		go c.probe(context.WithoutCancel(ctx), address)
	case refusal == nil || spoilt(err):
		c.hangUp(address, server)
	}
	if refusal != nil {
		return again, refusal
	}
	return again, err
}

// probe asks a server to describe itself, and hangs up if it does not answer.
func (c *Conn) probe(ctx context.Context, address string) sighting {
	ctx, cancel := context.WithTimeout(ctx, watchSilence)
	defer cancel()
	return c.visit(ctx, address)
}

func (c *Conn) clusterID() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.id
}

// keepFollowing has the Conn ask for itself what a stream no longer tells it.
func (c *Conn) keepFollowing() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.used = true
}

// sources returns the addresses from which the map might be had, the best first. Each Conn has its own order among equals, which
// spreads a fleet evenly, also after a server's return.
func (c *Conn) sources() []string {
	addresses, ranks := c.addresses(), c.ranks()
	slices.SortFunc(addresses, func(a, b string) int {
		return cmp.Or(ranks[a]-ranks[b], cmp.Compare(maphash.String(c.taste, a), maphash.String(c.taste, b)))
	})
	return slices.Compact(addresses)
}

// outranking returns the sources that are better than one for every Conn.
func (c *Conn) outranking(address string) []string {
	ranks := c.ranks()
	return slices.DeleteFunc(c.sources(), func(other string) bool { return ranks[other] >= ranks[address] })
}

// ranks puts the leader after the other voters, since its cores and link are the scarcest. An address that the configuration lacks comes last.
func (c *Conn) ranks() map[string]int {
	const follower, leader, learner, leaving = -4, -3, -2, -1
	ranks := map[string]int{}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.config.GetServers() {
		switch {
		case s.Leaving:
			ranks[s.Address] = leaving
		case s.Role == pb.Learner:
			ranks[s.Address] = learner
		case s.Name == c.leaderName:
			ranks[s.Address] = leader
		default:
			ranks[s.Address] = follower
		}
	}
	return ranks
}
