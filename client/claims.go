package client

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
)

// A claim is what a server says of its cluster. The zero claim is that of an address which has yet to answer.
type claim struct {
	config *pb.Configuration
	led    bool // The server knows of a leader.
	err    error
}

// claims are all that a client with no id knows of which cluster it was meant for. An address that it was given may since
// have gone to another cluster, and a node that joined that one would be granted shards which already have holders.
type claims struct {
	given, discovered []string
	behind            []string                       // The addresses of the names among those.
	of                map[string]claim               // By address.
	former            map[string][]*pb.Configuration // Those that each address remembers.
	resolve           func(name string) []string     // What a name was last found to stand for.
	sourceErr         error
}

// most reports whether something is true of over half of a list.
func most[T any](list []T, is func(T) bool) bool {
	n := 0
	for _, item := range list {
		if is(item) {
			n++
		}
	}
	return 2*n > len(list)
}

// supplanted reports whether other clusters answer at most of a configuration's addresses, as after a restore.
func supplanted(config *pb.Configuration, stranger func(address string) bool) bool {
	return most(config.GetServers(), func(s *pb.Server) bool { return stranger(s.Address) })
}

// clusterAt returns the id that is claimed at an address, if any is.
func (c *claims) clusterAt(address string) string { return c.of[address].config.GetClusterId() }

// rivals returns the newest configuration of each cluster that is claimed, and has not been supplanted.
func (c *claims) rivals() []*pb.Configuration {
	newest := map[string]*pb.Configuration{}
	for _, said := range c.of {
		if config := said.config; config != nil && config.Number >= newest[config.ClusterId].GetNumber() {
			newest[config.ClusterId] = config
		}
	}
	return slices.DeleteFunc(slices.Collect(maps.Values(newest)), func(config *pb.Configuration) bool {
		return supplanted(config, func(address string) bool {
			id := c.clusterAt(address)
			return id != "" && id != config.ClusterId
		})
	})
}

// agreed returns the configuration of the only cluster that is claimed, or nil.
func (c *claims) agreed() *pb.Configuration {
	if rivals := c.rivals(); len(rivals) == 1 {
		return rivals[0]
	}
	return nil
}

// worthAsking returns the addresses that were given or discovered, and all that those lead to, as a retired server does.
func (c *claims) worthAsking() []string {
	addresses := slices.Concat(c.given, c.discovered, c.behind)
	for i := 0; i < len(addresses); i++ {
		said := c.of[addresses[i]]
		for _, server := range said.config.GetServers() {
			if !said.led && !slices.Contains(addresses, server.Address) {
				addresses = append(addresses, server.Address)
			}
		}
	}
	return addresses
}

// alive reports whether a cluster still runs, as opposed to one server that is left over from it.
func (c *claims) alive(config *pb.Configuration) bool {
	for _, said := range c.of {
		if said.led && said.config.GetClusterId() == config.ClusterId {
			return true
		}
	}
	return most(config.Servers, func(s *pb.Server) bool { return c.clusterAt(s.Address) == config.ClusterId })
}

// silent returns the addresses that have yet to answer or fail.
func (c *claims) silent() (addresses []string) {
	for address, said := range c.of {
		if said.config == nil && said.err == nil {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func lists(config *pb.Configuration, address string) bool {
	return slices.ContainsFunc(config.GetServers(), func(s *pb.Server) bool { return s.Address == address })
}

// fits reports whether most of the addresses are a cluster's.
func (c *claims) fits(config *pb.Configuration, addresses []string) bool {
	return config != nil && most(addresses, func(address string) bool { return lists(config, address) || c.clusterAt(address) == config.ClusterId })
}

// meant reports whether a cluster is the one that the node was meant for, so that no node joins one by chance. The operator's list of
// addresses, or the source's, must name the whole cluster, or be mostly that cluster's. So one address that has gone to another cluster
// captures no node, even while the others are down.
func (c *claims) meant(config *pb.Configuration) bool {
	return slices.ContainsFunc([][]string{c.given, c.discovered}, func(list []string) bool {
		unlisted := func(s *pb.Server) bool { return !slices.Contains(list, s.Address) }
		whole := len(config.Servers) > 1 && !slices.ContainsFunc(config.Servers, unlisted)
		return whole || most(list, func(name string) bool { return c.leadsTo(config, name) })
	})
}

// leadsTo reports whether a name stands mostly for a cluster's addresses. Servers seldom listen on both IPv4 and IPv6, so either will do.
func (c *claims) leadsTo(config *pb.Configuration, name string) bool {
	its := func(address string) bool {
		return c.clusterAt(address) == config.ClusterId || c.everListed(config, address)
	}
	addresses := c.resolve(name)
	if c.everListed(config, name) || len(addresses) <= 1 && its(name) {
		return true
	}
	families := map[bool][]string{}
	for _, address := range addresses {
		v6 := strings.HasPrefix(address, "[")
		families[v6] = append(families[v6], address)
	}
	return most(families[false], its) || most(families[true], its)
}

// everListed reports whether an address is that of one of a cluster's servers, or was.
func (c *claims) everListed(config *pb.Configuration, address string) bool {
	for _, former := range c.former {
		if slices.ContainsFunc(former, func(old *pb.Configuration) bool { return old.ClusterId == config.ClusterId && lists(old, address) }) {
			return true
		}
	}
	return lists(config, address)
}

// doubt returns how long the silent addresses are given to contradict the agreed cluster. They cannot be awaited for ever, since servers
// that have been replaced are silent too.
func (c *claims) doubt(config *pb.Configuration) time.Duration {
	silent := c.silent()
	if c.alive(config) {
		silent = slices.DeleteFunc(silent, func(address string) bool { return lists(config, address) })
	}
	switch {
	case len(silent) == 0:
		return 0
	case c.fits(config, c.given), c.fits(config, c.discovered):
		return leaderGrace
	}
	return connectTimeout
}

// trouble says why no cluster has been chosen.
func (c *claims) trouble() error {
	var said, failed []string
	addresses := slices.Sorted(maps.Keys(c.of))
	slices.SortStableFunc(addresses, func(a, b string) int { return min(0, slices.Index(c.given, b)) - min(0, slices.Index(c.given, a)) }) // The given ones first.
	for _, address := range addresses {
		if claim := c.of[address]; claim.config != nil {
			said = append(said, fmt.Sprintf("%v belongs to cluster %s", address, claim.config.ClusterId))
		} else if claim.err != nil {
			failed = append(failed, claim.err.Error())
		}
	}
	why := "no server of the cluster answers:"
	if c.agreed() != nil {
		why = "too few servers answer to show which cluster is meant; if it is the one that answers, give its id or correct the list:"
	} else if len(said) > 0 {
		why = "the servers are of different clusters; leave out any address that has gone to another cluster:"
	}
	lines := append(said, failed...)
	for _, line := range lines[:min(len(lines), maxErrorsShown)] {
		why += "\n" + line
	}
	if more := len(lines) - maxErrorsShown; more > 0 {
		why += fmt.Sprintf("\nand %d more", more)
	}
	if silent := len(c.silent()); silent > 0 {
		why += fmt.Sprintf("\n%d of %d addresses are silent", silent, len(c.of))
	}
	if len(c.rivals()) > 1 && len(c.silent()) == 0 {
		return dispute(why)
	}
	return errors.Join(errors.New(why), c.sourceErr)
}

// A dispute is trouble that no further answer is likely to end.
type dispute string

func (d dispute) Error() string { return string(d) }
