package world

import "slices"

// ActsOn reports whether the application may act on a token at this instant.
func (n *Node) ActsOn(token uint64) bool {
	return slices.ContainsFunc(n.acting, func(t Tenure) bool { return t.Token == token && t.until > n.Clock() })
}

// Revision is that of the last command committed.
func (l *Ledger) Revision() uint64 { return l.revision }

// Lease returns a shard's live token in the committed log and its holder, or zero.
func (t *tenures) Lease(shard string) (token uint64, holder string) {
	token = t.live[shard]
	return token, t.granted[token].holder
}
