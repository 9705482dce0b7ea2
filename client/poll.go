package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/routing"
	"tenure/internal/process/delay"
	"tenure/internal/process/mailbox"
)

// A poll finds out which cluster a client belongs to, if it has no id. It asks every address that was given, and the
// servers that those name, until their claims agree. It asks the source too, unless the given addresses settle the matter.
type poll struct {
	cluster Cluster
	ask     asker
	recall  func(c *Cluster, ctx context.Context, address string) []*pb.Configuration // Only for a node.
	news    mailbox.Bell

	began       time.Time
	discovering bool

	mu     sync.Mutex
	claims claims
	asking map[string]context.CancelFunc // By address.
}

type asker func(c *Cluster, ctx context.Context, address string) claim

func newPoll(cluster Cluster, ask asker) *poll {
	return &poll{cluster: cluster, ask: ask, news: mailbox.NewBell(), asking: map[string]context.CancelFunc{},
		claims: claims{given: cluster.Servers, resolve: cluster.resolved, of: map[string]claim{}, former: map[string][]*pb.Configuration{}}}
}

// theSource stands among the addresses while the source's first answer is awaited.
const theSource = ""

// run returns the cluster's id, unless ctx ends first. If the given addresses are out of date, it returns a configuration too.
// A node takes only a cluster that is alive, and that its list was meant for. An operator may need the one survivor.
func (p *poll) run(ctx context.Context, forNode bool) (id string, lead *pb.Configuration) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.began = time.Now()
	graces := time.Tick(leaderGrace) // A look-up that ends is no news until its dial has.
	var agreed string
	var agreedAt time.Time
	complain := time.After(2 * connectTimeout)
	for {
		var doubtEnds <-chan time.Time
		if config, doubt, outdated := p.review(ctx, forNode); config == nil {
			agreed = ""
		} else {
			if agreed != config.ClusterId {
				agreed, agreedAt = config.ClusterId, time.Now()
			}
			switch left := doubt - time.Since(agreedAt); {
			case left > 0:
				doubtEnds = time.After(left)
			case outdated:
				return config.ClusterId, config
			default:
				return config.ClusterId, nil
			}
		}
		select {
		case <-p.news:
		case <-graces:
		case <-doubtEnds:
		case <-complain:
			complain = time.After(logEvery)
			if forNode { // A Conn's calls return the trouble, but a node may wait for ever.
				go p.cluster.log().Warn("trouble with the coordinator", "error", p.trouble())
			}
		case <-ctx.Done():
			return "", nil
		}
	}
}

// review asks the addresses that the claims so far lead to, and returns the configuration that the claims agree on, if there is one.
func (p *poll) review(ctx context.Context, forNode bool) (config *pb.Configuration, doubt time.Duration, outdated bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.askAll(ctx)
	if config = p.claims.agreed(); config != nil && forNode && !(p.claims.alive(config) && p.claims.meant(config)) {
		config = nil
	}
	outdated = !p.claims.fits(config, p.claims.given)
	stuck := config != nil || time.Since(p.began) >= leaderGrace || len(p.claims.silent()) == 0
	if outdated && stuck && p.cluster.Discovery != nil && !p.discovering {
		p.discovering = true
		p.claims.of[theSource] = claim{}
		go p.discover(ctx)
	}
	if config != nil {
		doubt = p.claims.doubt(config)
	}
	return config, doubt, outdated
}

func (p *poll) trouble() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.claims.trouble()
}

// note changes the claims, unless the asker has been called off.
func (p *poll) note(ctx context.Context, change func(*claims)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if ctx.Err() == nil {
		change(&p.claims)
		p.news.Ring()
	}
}

// askAll begins to ask each address that is new, and gives up those that have made no claim, and that nobody names any more.
func (p *poll) askAll(ctx context.Context) {
	p.claims.behind = p.cluster.behind(slices.Concat(p.claims.given, p.claims.discovered), p.claims.rivals()...)
	wanted := p.claims.worthAsking()
	for address, stop := range p.asking {
		if !slices.Contains(wanted, address) && p.claims.clusterAt(address) == "" {
			stop()
			delete(p.asking, address)
			delete(p.claims.of, address)
		}
	}
	for _, address := range wanted {
		if p.asking[address] == nil {
			ctx, stop := context.WithCancel(ctx)
			p.asking[address] = stop
			p.claims.of[address] = claim{}
			go p.keepAsking(ctx, address)
		}
	}
}

func (p *poll) keepAsking(ctx context.Context, address string) {
	for failures := 0; ctx.Err() == nil; failures++ {
		attempt, cancel := context.WithTimeout(ctx, routing.OpenTimeout)
		said := p.ask(&p.cluster, attempt, address)
		cancel()
		p.note(ctx, func(c *claims) {
			said.config = cmp.Or(said.config, c.of[address].config) // Or a dispute would end when one side restarted.
			c.of[address] = said
		})
		if said.err == nil {
			go p.recallSoon(ctx, address)
			delay.Sleep(ctx, routing.StrangerBackoff)
		} else {
			delay.Sleep(ctx, retryDelay(failures, nil))
		}
	}
}

// recallSoon finds a cluster's former configurations, unless the poll ends first. It nearly always does, which spares a fleet the handshakes.
func (p *poll) recallSoon(ctx context.Context, address string) {
	if delay.Sleep(ctx, leaderGrace); p.recall == nil || ctx.Err() != nil {
		return
	}
	attempt, cancel := context.WithTimeout(ctx, routing.OpenTimeout)
	defer cancel()
	if former := p.recall(&p.cluster, attempt, address); len(former) > 0 {
		p.note(ctx, func(c *claims) { c.former[address] = former })
	}
}

func (p *poll) discover(ctx context.Context) {
	for ; ctx.Err() == nil; delay.Sleep(ctx, refreshEvery) {
		addresses, err := p.cluster.discover(ctx)
		addresses = slices.Clone(addresses)
		rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
		p.note(ctx, func(c *claims) {
			delete(c.of, theSource)
			c.sourceErr = err
			if len(addresses) > 0 {
				c.discovered = addresses[:min(len(addresses), routing.MaxDiscovered)]
			}
		})
	}
}
