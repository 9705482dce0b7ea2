package client

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/lookup"
)

// behind returns the addresses of those names that may each stand for several servers. A dial takes the first address that accepts it,
// which may be frozen, a spare or a stranger. A name that a configuration lists is one server, however many addresses it has.
// It goes by the look-ups that dials have made, and so never waits.
func (c *Cluster) behind(names []string, configs ...*pb.Configuration) (addresses []string) {
	for _, name := range names {
		if slices.ContainsFunc(configs, func(config *pb.Configuration) bool { return lists(config, name) }) {
			continue
		}
		if found := c.resolved(name); len(found) > 1 {
			addresses = append(addresses, found...)
		}
	}
	return addresses
}

// resolved returns what the last look-up of a name has found. A Dialer looks names up for itself.
func (c *Cluster) resolved(name string) []string {
	if c.Dialer != nil {
		return nil
	}
	found, _ := lookup.System.Last(name) // The dial tells of a look-up that fails.
	return found
}
