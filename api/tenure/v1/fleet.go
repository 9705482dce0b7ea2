package tenurev1

import (
	"cmp"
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
	switch {
	case r.GetUnled() && r.AtRisk, (r.GetUnled() || r.GetAtRisk()) == (r.GetNode() != ""):
		return Refuse(Reason_INVALID, "ask for just one of the unled shards, those at risk, and those of a node")
	case r.Node == "":
		return validPage(r)
	}
	return cmp.Or(ValidName("node", r.Node), validPage(r))
}

func (r *FailoversRequest) validate() *Refusal {
	if r.GetShard() == "" {
		return nil
	}
	return ValidName("shard", r.Shard)
}
