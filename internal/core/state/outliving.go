package state

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"

	"tenure/internal/core/keyspace"
	"tenure/internal/core/records"
	"tenure/internal/core/wire"
)

// Outlives reports whether a record is of the part of the state that outlives a cluster: the metadata, the keyspace, and all
// that says which replica may lead a shard.
func Outlives(key []byte) bool {
	return IsMetadata(key) || keyspace.Outlives(key) || bytes.Equal(key, policiesKey) ||
		len(key) > 1 && strings.Contains(nodePrefix+shardPrefix+recordPrefix, string(key[:1]))
}

// IsCallers reports whether such a record counts as a key in a backup.
func IsCallers(key []byte) bool { return IsMetadata(key) || keyspace.IsKey(key) }

// ScanOutliving visits every record that Outlives, until visit returns false. Of a node that is only its drain, and of a shard only its history,
// which names its replicas.
func ScanOutliving(r Reader, visit func(key, record []byte) bool) error {
	more := true
	keep := func(key, record []byte) bool {
		more = more && visit(key, record)
		return more
	}
	for _, prefix := range []string{keyspace.Prefix, metaPrefix, string(policiesKey)} {
		if err := r.Scan([]byte(prefix), []byte(prefix+"\xff"), keep); err != nil || !more {
			return err
		}
	}
	positioned := map[string]bool{}
	err := scan(r, nodePrefix, "", func(n *wire.Node) bool {
		positioned[n.Name] = n.Positioned
		return !n.Drained || keep([]byte(nodePrefix+n.Name), wire.Encode(&wire.Node{Name: n.Name, Zone: n.Zone, Drained: true, Deregistered: true}))
	})
	if err != nil || !more {
		return err
	}
	replicas, err := replicasOf(r, positioned)
	if err != nil {
		return err
	}
	var bad error
	err = scan(r, shardPrefix, "", func(s *wire.Shard) bool {
		key, stored := []byte(recordPrefix+s.Name), &wire.History{}
		if bad = get(r, key, stored); bad != nil {
			return false
		}
		history := records.Outliving(s, stored, positioned[s.Holder], replicas[s.Name])
		return history == nil || keep(key, wire.Encode(history)) && keep([]byte(shardPrefix+s.Name), wire.Encode(&wire.Shard{Name: s.Name, Retired: s.Retired}))
	})
	return errors.Join(err, bad)
}

// replicasOf returns, by shard, the nodes that stand for it or are kept for it. It spares a fleet that gives no positions the memory.
func replicasOf(r Reader, positioned map[string]bool) (map[string][]string, error) {
	replicas, needed := map[string][]string{}, slices.Contains(slices.Collect(maps.Values(positioned)), true)
	err := scan(r, recordPrefix, "", func(*wire.History) bool {
		needed = true
		return false
	})
	if err != nil || !needed {
		return nil, err
	}
	return replicas, scan(r, pagePrefix, "", func(page *wire.CandidacyPage) bool {
		node := strings.Clone(page.Node)
		for _, c := range page.Candidacies {
			replicas[strings.Clone(c.Shard)] = append(replicas[c.Shard], node)
		}
		return true
	})
}
