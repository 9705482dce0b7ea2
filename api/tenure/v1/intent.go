package tenurev1

// IntentKey is where, in a shard's metadata, `tenure hold` records a promotion that may be under way.
const IntentKey = "tenure-hold/promotion"

// A node's name, a digest and two times.
const maxIntentBytes = 1 << 10

// IsIntent reports whether a failover may be waiting for the put, as it would for a grant.
func (r *PutRequest) IsIntent() bool {
	return r.GetKey() == IntentKey && len(r.GetValue()) <= maxIntentBytes
}
