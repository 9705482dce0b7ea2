package sidecar

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/database"
	"tenure/internal/network/certs"
	"tenure/internal/process/mailbox"
)

// roundEvery bounds the hooks that have no deadline and no event behind them to ten a second, however many shards there are.
const roundEvery = 100 * time.Millisecond

// A sidecar is what the keepers of a node's shards have in common.
type sidecar struct {
	options  Options
	running  context.Context
	watchdog *watchdogProcess
	queue    queue
	rounds   <-chan time.Time
	node     *client.Node // Set before any keeper stands,
	certs    *certs.Store // as is this, unless calls are in plain text.
	cluster  client.Cluster
	joined   event
	claim    claim

	// keepers has, by shard, the keeper that answers the cluster. One that has left stays until another takes its place.
	keepers sync.Map
	// newest has the keeper that was made last for each shard. Only Run uses it.
	newest   map[string]*keeper
	watching sync.WaitGroup
	// standing lets one change of candidacy be under way at a time. In an outage each is repeated, and the client recognizes a repeat only
	// of its latest change.
	standing sync.Mutex
}

// Run stands for the shards until ctx ends, and then demotes and releases whatever it holds.
func Run(ctx context.Context, o Options) error {
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	if o.Driven {
		o.StopIsFinal = true
	} else if o.StopIsFinal {
		if err := checkIndelible(); err != nil {
			o.Log.Warn("doing without --stop-is-final: a promotion could not be killed if its promoter died", "because", err)
			o.StopIsFinal = false
		}
	}
	s := &sidecar{
		options: o, running: ctx, joined: make(event), queue: newQueue(), rounds: time.Tick(roundEvery), newest: map[string]*keeper{},
		watchdog: &watchdogProcess{host: o.Host, mark: replica{Hooks: o.Hooks, Node: o.Node.Name}.watchdogMark()},
	}
	defer s.watchdog.close()
	defer s.keepClaim()()
	defer func() {
		for _, k := range s.newest {
			k.closeDriver()
		}
	}()
	shards := o.Shards()
	var starting sync.WaitGroup
	for _, shard := range shards {
		k := s.newKeeper(shard, len(shards) > 1 || o.Changed != nil)
		starting.Go(k.start)
	}
	starting.Wait()
	closeHealth, err := s.serveHealth() // Only now, since a port that is in use must not keep a database from being demoted.
	defer closeHealth()
	if err = cmp.Or(err, s.checkSuitable()); err == nil {
		err = s.join()
	}
	if err == nil {
		close(s.joined)
		err = s.stand()
	}
	leave()
	s.watching.Wait() // Close releases, so it has to come after this. Until then the leases are renewed.
	if s.node == nil {
		return s.blameTwin(err)
	}
	if ended := s.node.Err(); errors.Is(ended, client.ErrSuperseded) && !errors.Is(ended, client.ErrHistoryLost) {
		// To run this command again would end the other process in its turn, so the error must not pass for one that can be retried.
		return fmt.Errorf("%v; its databases have been demoted. If another tenure hold now has the name %s, leave that running: "+
			"one process serves all of a node's shards, and --shards-file can add to them", ended, s.node.Name())
	}
	closing, cancel := context.WithTimeout(context.Background(), o.Node.TTL)
	defer cancel()
	return errors.Join(err, untilAnswered(closing, func() error { return s.node.Close(closing) }))
}

// newKeeper returns one that must be started.
func (s *sidecar) newKeeper(shard Shard, hasSiblings bool) *keeper {
	o := s.options
	k := &keeper{
		sidecar: s, watched: make(event), done: make(event), turn: make(chan struct{}, 1), hurry: make(chan struct{}),
		restand: mailbox.NewBell(), requorum: mailbox.NewBell(), stirred: mailbox.NewBell(),
		db: replica{
			Hooks: o.Hooks, Node: o.Node.Name, Shard: shard.Shard, HasSiblings: hasSiblings,
			host: o.Host, demotions: newDemotions(), named: new(named), queue: s.queue,
		},
	}
	if o.Driven {
		k.guard.keeper, k.guard.Terms = k, database.Config{URL: shard.Database, Node: o.Node.Name, Shard: shard.Shard}.Terms()
		k.db.driver, k.db.queue = o.Open(shard, &k.guard), nil
	}
	k.closeDriver = sync.OnceFunc(k.db.database(hooks{}).Close)
	k.tending.init(o.Hooks)
	k.life, k.leave = context.WithCancel(s.running)
	k.wished.Store(&shard)
	s.newest[shard.Shard] = k
	return k
}

// start returns once the keeper may stand.
func (k *keeper) start() {
	started := make(event)
	k.watching.Go(func() {
		defer close(k.watched)
		k.keepWatch(sync.OnceFunc(func() { close(started) }))
	})
	<-started
	k.db.awaitPromotions(k.life)
	k.keepers.Store(k.db.Shard, k)
}

// checkSuitable fails if every database is set up wrongly. Otherwise such a database only makes the node unfit for its own shard.
func (s *sidecar) checkSuitable() (err error) {
	for _, shard := range slices.Sorted(maps.Keys(s.newest)) {
		trouble := s.newest[shard].recall().trouble
		if !errors.Is(trouble, database.ErrUnsuitable) {
			return nil
		}
		err = errors.Join(err, fmt.Errorf("shard %s: %w", shard, trouble))
	}
	return err
}

// awaitPromotions waits for any promotion that an earlier `tenure hold` has begun, and could not have killed. That hold's watchdog is
// renewing the lease meanwhile, which it could not do once we had registered.
func (db replica) awaitPromotions(ctx context.Context) {
	warn := sync.OnceFunc(func() { db.log().Warn("waiting for the promotion that an earlier tenure hold has begun") })
	for db.postIsTaken(Promoter) && pause(ctx, retryEvery) == nil {
		warn()
	}
}

// keeperOf returns nil for a shard that the node has never had.
func (s *sidecar) keeperOf(shard string) *keeper {
	found, _ := s.keepers.Load(shard)
	k, _ := found.(*keeper)
	return k
}

func (s *sidecar) join() (err error) {
	o := s.options
	c := o.Node
	c.Margin = o.DemoteTime + o.StopTime
	c.Work = client.MayOutliveProcess // The watchdog releases in an exit watcher's place, once it has stopped the database.
	c.Tuning.CallTimeout = max(c.TTL, longestCommit)
	c.Ordered, c.OwnsQuorums = o.Ordered, o.Driven
	c.Generation = generation(slices.Collect(maps.Values(s.newest)))
	c.OnLease = func(lease *client.Lease) {
		if k := s.keeperOf(lease.Shard()); k != nil {
			k.lead(lease)
		} else {
			_ = lease.ReleaseAs(s.running, client.NeverLed) // It goes on by itself.
		}
	}
	c.Progress = func(ctx context.Context, shard string) (client.Position, error) {
		if k := s.keeperOf(shard); k != nil {
			return k.position(ctx)
		}
		return client.Position{}, errors.New("the node has no replica of the shard")
	}
	c.Leading = func(shard string) bool {
		k := s.keeperOf(shard)
		return k != nil && k.serving.Load() != nil
	}
	if c.Cluster, err = o.Cluster(); err != nil {
		return err
	}
	defer func() { s.cluster = c.Cluster }()
	if dir := c.Cluster.Certs; dir != "" {
		if s.certs, err = certs.Load(dir); err != nil {
			return err
		}
		s.certs.Log = o.Log
		c.Cluster.TLS = s.certs.ClientConfig()
		go s.certs.Follow(s.running)
	}
	s.node, err = client.Join(s.running, c)
	return err
}

// stand returns when it is time to leave.
func (s *sidecar) stand() error {
	var all []client.Candidacy
	for _, shard := range slices.Sorted(maps.Keys(s.newest)) {
		candidacy := s.newest[shard].wish().Candidacy
		after, _ := s.newest[shard].note(func(*standby) {})
		candidacy.Condition = after.condition
		all = append(all, candidacy)
	}
	stood, err := s.standForAllowed(all)
	if err != nil {
		return err
	}
	s.options.Log.Info("standing", "node", s.node.Name(), "shards", len(stood))
	for shard, k := range s.newest {
		k.restand.Ring()
		s.watching.Go(func() { k.keepStanding(stood[shard]) })
	}
	for {
		enough := s.watchHolders(slices.Sorted(maps.Keys(s.newest)))
		select {
		case <-s.running.Done():
			return nil
		case <-s.node.Done():
			return nil
		case <-s.options.Changed:
			s.takeUp(s.options.Shards())
		}
		enough()
	}
}

// standForAllowed returns the candidacies that the cluster has taken. A shard that the node's certificate does not cover costs only itself.
func (s *sidecar) standForAllowed(all []client.Candidacy) (map[string]client.Candidacy, error) {
	stood := map[string]client.Candidacy{}
	err := s.change(func() error { return s.node.Stand(s.running, all...) })
	if pb.RefusalOf(err).GetReason() != pb.Reason_FORBIDDEN {
		for _, candidacy := range all {
			stood[candidacy.Shard] = candidacy
		}
		return stood, err
	}
	for _, candidacy := range all {
		if s.change(func() error { return s.node.Stand(s.running, candidacy) }) == nil {
			stood[candidacy.Shard], err = candidacy, nil
		}
	}
	return stood, err
}

// takeUp makes the keepers match a new list of shards. It waits for nothing, so that one shard's trouble holds up no other.
func (s *sidecar) takeUp(shards []Shard) {
	unwanted := maps.Clone(s.newest)
	for _, shard := range shards {
		delete(unwanted, shard.Shard)
		former := s.newest[shard.Shard]
		if former != nil && !reflect.DeepEqual(former.wish().Database, shard.Database) {
			former.leave()
		}
		if former != nil && former.life.Err() == nil {
			if was := former.wished.Swap(&shard); !reflect.DeepEqual(was.Quorum, shard.Quorum) {
				former.note((*standby).requorum)
			}
			former.restand.Ring()
			former.requorum.Ring()
			continue
		}
		k := s.newKeeper(shard, true)
		k.restand.Ring()
		s.watching.Go(func() {
			if former != nil {
				<-former.done
			}
			k.start()
			k.keepStanding(client.Candidacy{})
		})
	}
	for _, k := range unwanted {
		k.leave()
	}
}

// keepStanding keeps the candidacy as it is wished, and withdraws it if the shard is taken away. stood is how the node stands already.
func (k *keeper) keepStanding(stood client.Candidacy) {
	defer close(k.done)
	var following sync.WaitGroup
	following.Go(k.tend)
	following.Go(k.keepLooking)
	for k.life.Err() == nil {
		select {
		case <-k.restand:
			stood = k.standAsWished(stood)
		case <-k.life.Done():
		}
	}
	if k.running.Err() == nil { // Otherwise Close withdraws them all.
		if err := k.change(func() error { return k.node.Withdraw(k.running, k.db.Shard) }); err != nil {
			k.db.log().Error("the candidacy is not withdrawn, so the shard is declined", "error", err)
		}
		defer k.db.log().Info("no longer standing")
	}
	following.Wait()
	<-k.watched
	if k.running.Err() == nil { // Otherwise Close has yet to read its last position.
		k.closeDriver()
	}
}

// standAsWished returns how the node stands afterwards.
func (k *keeper) standAsWished(stood client.Candidacy) client.Candidacy {
	wished := k.wish().Candidacy
	s := k.recall()
	wished.Unfit, wished.Condition = s.unfit, s.condition
	if reflect.DeepEqual(wished, stood) {
		return stood
	}
	var err error
	if stood.Shard == "" && k.db.hasPosition() && !k.db.hasPids() { // With no instance to go by, a database that has come may have lost anything.
		err = k.change(func() error { return k.tellRestart(k.running) })
	}
	if err == nil {
		err = k.change(func() error { return k.node.Stand(k.running, wished) })
	}
	if err != nil {
		k.db.log().Error("the change to the shard is not made, and will be tried again", "error", err)
		time.AfterFunc(settleTime, k.restand.Ring)
		return stood
	}
	if why := s.why(); why != nil {
		k.db.log().Warn("the database cannot lead", "unfit", s.unfit, "because", why)
	} else {
		k.db.log().Info("standing")
	}
	return wished
}

func (s *sidecar) change(call func() error) error {
	s.standing.Lock()
	defer s.standing.Unlock()
	return untilAnswered(s.running, call)
}

// untilAnswered waits out an outage. It needs no pause, since the call has waited for 2 s, and goes on by itself.
func untilAnswered(ctx context.Context, call func() error) error {
	for {
		if err := call(); !errors.Is(err, client.ErrNoAnswer) || ctx.Err() != nil {
			return err
		}
	}
}
