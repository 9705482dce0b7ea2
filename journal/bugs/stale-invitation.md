# stale-invitation: a polling node was handed invitations that had since passed to others

**Fixed.** A node with no session that came back from a silence spent its first moments accepting shards that had gone to others. One that was deaf for a moment after each accept never led anything, which made a test of the Python client fail 3 times in 16.
Found during [the unreleased work](../code/unreleased-work.md).

**Cause.** The leader kept an invitation in the node's mailbox after it had passed the node over.

**Fix.** It drops those that no longer stand as it empties the mailbox. No cost was seen.

**Tests.** The story `mail_has_no_stale_invitation`, and the planted bug `stale-invitation-is-delivered`.
