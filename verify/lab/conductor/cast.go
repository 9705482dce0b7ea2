package conductor

import (
	"errors"
	"fmt"
	"slices"

	"tenure/verify/lab/cluster"
	"tenure/verify/lab/network"
	"tenure/verify/lab/workload"
)

// A cast is what a list of words stands for, at the moment when an event fires.
type cast struct {
	servers []*cluster.Server
	nodes   []workload.Range
	// words are the servers' names and the groups.
	words []string
}

func (k *cast) addServer(s *cluster.Server) {
	if !slices.Contains(k.servers, s) {
		k.servers, k.words = append(k.servers, s), append(k.words, s.Name)
	}
}

func (k *cast) names() (names []string) {
	for _, s := range k.servers {
		names = append(names, s.Name)
	}
	return names
}

func (k *cast) spans() (spans []network.Span) {
	for _, s := range k.servers {
		spans = append(spans, s.Span())
	}
	for _, r := range k.nodes {
		spans = append(spans, network.Nodes(r.First, r.Last))
	}
	return spans
}

// resolve reads one of an event's lists. The event's target must be resolved before its other lists.
func (c *Conductor) resolve(e *event, words []string) (k cast, err error) {
	for _, word := range words {
		err = errors.Join(err, c.resolveWord(e, word, &k))
	}
	return k, err
}

func (c *Conductor) resolveWord(e *event, word string, k *cast) error {
	if r, ok := c.rig.Plan.NodesNamed(word); ok {
		k.nodes, k.words = append(k.nodes, r), append(k.words, word)
		return nil
	}
	switch word {
	case workload.Leader:
		leader := c.leader()
		if leader == "" {
			return errors.New("no leader is known")
		}
		k.addServer(c.Cluster.Server(leader))
	case workload.Follower:
		return c.addFollower(e, k)
	case workload.AllServers:
		for _, s := range c.Cluster.Servers {
			if s.Started() || len(e.From) > 0 || e.Do == workload.SlowNet {
				k.addServer(s)
			}
		}
	case workload.Rest:
		c.addRest(e.target, k)
	default:
		return c.addNamed(word, k)
	}
	return nil
}

func (c *Conductor) addFollower(e *event, k *cast) error {
	leader := c.leader()
	voters, named := c.Watcher.Voters(), slices.Concat(e.Target, e.Remove, e.Add, e.target.words, k.words)
	for _, s := range c.Cluster.Servers {
		if s.Name != leader && slices.Contains(voters, s.Name) && s.Sound() && !slices.Contains(named, s.Name) {
			k.addServer(s)
			return nil
		}
	}
	return errors.New("no follower is left")
}

func (c *Conductor) addRest(target cast, k *cast) {
	for _, s := range c.Cluster.Servers {
		if !slices.Contains(target.servers, s) {
			k.addServer(s)
		}
	}
	first := 0
	for _, r := range slices.SortedFunc(slices.Values(target.nodes), func(a, b workload.Range) int { return a.First - b.First }) {
		if first < r.First {
			k.nodes = append(k.nodes, workload.Range{First: first, Last: r.First - 1})
		}
		first = max(first, r.Last+1)
	}
	if first < c.rig.Plan.Nodes {
		k.nodes = append(k.nodes, workload.Range{First: first, Last: c.rig.Plan.Nodes - 1})
	}
}

// addNamed adds a server, or the target of an earlier event.
func (c *Conductor) addNamed(word string, k *cast) error {
	if s := c.Cluster.Server(word); s != nil {
		k.addServer(s)
		return nil
	}
	earlier := c.event(word)
	if !earlier.resolved.Load() {
		return fmt.Errorf("%s has not fired", word)
	}
	for _, s := range earlier.target.servers {
		k.addServer(s)
	}
	k.nodes = append(k.nodes, earlier.target.nodes...)
	k.words = append(k.words, slices.DeleteFunc(slices.Clone(earlier.target.words), func(w string) bool { return slices.Contains(k.words, w) })...)
	return nil
}
