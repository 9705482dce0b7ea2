package tenurev1

import (
	"slices"
	"strings"
)

// Prefixes are the shards that a certificate is for: those whose names start with one of them. None means all shards.
type Prefixes []string

// All reports whether they are for every shard.
func (p Prefixes) All() bool { return len(p) == 0 }

// Cover reports whether a shard is among them, and so is every other whose name starts in that way.
func (p Prefixes) Cover(name string) bool {
	for _, prefix := range p {
		if strings.HasPrefix(name, prefix) {
			return true
		}
	}
	return p.All()
}

// Include reports whether they cover every shard that the others do.
func (p Prefixes) Include(others Prefixes) bool {
	return p.All() || !others.All() && !slices.ContainsFunc(others, func(other string) bool { return !p.Cover(other) })
}

func (p Prefixes) String() string {
	if p.All() {
		return "all shards"
	}
	return "shards that start with " + strings.Join(p, " or ")
}

// Within returns the prefixes of the call's certificate, where a server has attached one.
func (c *Call) Within() Prefixes { return c.GetCertificate().GetPrefixes() }
