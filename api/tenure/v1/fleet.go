package tenurev1

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// MaxPause bounds what a pause that was forgotten, or typed with the wrong unit, can cost.
	MaxPause = 7 * 24 * time.Hour
	// MaxRetired is how many shards one call may retire. The store seeks for the metadata of each.
	MaxRetired = 256
	// MaxErased is how many of their keys it may delete.
	MaxErased = 4096
)

// validPrefix refuses one that no shard's name could begin with.
func validPrefix(prefix string) *Refusal {
	if prefix == "" {
		return nil
	}
	return ValidName("prefix", prefix)
}

// Erased counts the keys that the request names.
func (r *RetireRequest) Erased() (keys int) {
	for _, of := range r.GetErase() {
		keys += len(of.GetKeys())
	}
	return keys
}

func (r *RetireRequest) validate() *Refusal {
	switch {
	case len(r.GetShards()) == 0:
		return Refuse(Reason_INVALID, "the call names no shard")
	case r.Undo && r.KeepMetadata:
		return Refuse(Reason_INVALID, "an undo deletes nothing, so it takes no keep_metadata")
	case r.BeforeDeleting && !r.KeepMetadata:
		return Refuse(Reason_INVALID, "before_deleting goes with keep_metadata")
	case len(r.Erase) > len(r.Shards), len(r.Erase) > 0 && (r.Undo || r.KeepMetadata):
		return Refuse(Reason_INVALID, "the call names keys that it may not delete")
	}
	for _, of := range r.Erase {
		for _, key := range of.GetKeys() {
			if refusal := validKey(key); refusal != nil {
				return refusal
			}
		}
	}
	return cmp.Or(atMost("keys", r.Erased(), MaxErased), validShards(r.Shards, itself, MaxRetired), validText("cursor", r.After, MaxKeyBytes))
}

func (r *FindLeasesRequest) validate() *Refusal {
	questions := []bool{r.GetUnled(), r.GetAtRisk(), r.GetDegraded(), r.GetNode() != "", r.GetStop() != nil}
	switch first := slices.Index(questions, true); {
	case first < 0, slices.Contains(questions[first+1:], true):
		return Refuse(Reason_INVALID, "ask for just one of the unled shards, those at risk, those that are degraded, those of a node, and those that a stop bears on")
	case r.Stop != nil:
		return cmp.Or(r.Stop.validate(), validPage(r))
	case r.Node == "":
		return validPage(r)
	}
	return cmp.Or(ValidName("node", r.Node), validPage(r))
}

func (s *Stop) validate() *Refusal {
	refusal := cmp.Or(atMost("nodes", len(s.Nodes), MaxShards), ValidLine("zone", s.Zone))
	for _, node := range s.Nodes {
		refusal = cmp.Or(refusal, ValidName("node", node))
	}
	if (len(s.Nodes) == 0) == (s.Zone == "") {
		return Refuse(Reason_INVALID, "name some nodes, or else a zone")
	}
	return refusal
}

func (p *Policy) validate() *Refusal {
	const mostZones = 16
	refusal := cmp.Or(validPrefix(p.GetPrefix()), ValidLine("zone", p.GetPreferZone()), atMost("zones", len(p.GetNeverZones()), mostZones))
	for _, zone := range p.GetNeverZones() {
		if zone == "" || zone == p.PreferZone {
			return Refuse(Reason_INVALID, "a forbidden zone must have a name, and cannot be the preferred one")
		}
		refusal = cmp.Or(refusal, ValidLine("zone", zone))
	}
	return refusal
}

func (r *FailoversRequest) validate() *Refusal {
	switch {
	case r.GetShard() == "":
		return nil
	case r.AfterToken != nil:
		return Refuse(Reason_INVALID, "only the failovers of all shards can be followed")
	}
	return ValidName("shard", r.Shard)
}

// Positions lists the candidates in one line, such as "db-2 7:1000, db-3 7:990, db-1 (silent)". An epoch comes before its position.
func (f *Failover) Positions() string {
	var all []string
	for _, c := range f.GetCandidates() {
		text := c.Node
		if c.Epoch != nil {
			text += fmt.Sprintf(" %d:%d", *c.Epoch, c.GetPosition())
		} else if c.Position != nil {
			text += fmt.Sprintf(" %d", *c.Position)
		}
		if c.Note != "" {
			text += " (" + c.Note + ")"
		}
		all = append(all, text)
	}
	return strings.Join(all, ", ")
}
