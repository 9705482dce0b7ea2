# late-accept-overrides-a-move: an old invitation beat a confirmed move

**Fixed.** Found by a model that tested e5991674. [The five rules](../leases/five-rules-of-choosing.md) have the design and the options.

**How it showed.** A vacant shard was moved twice. The first node's accept came late, and won.

**Cause.** Any earlier invitation was honoured, and none was withdrawn.

**Fix.** `stillBest` is asked at each change and again at the accept: about eligibility, the heir, the bound, and candidates that have not been heard. No grant is proposed behind a move that has yet to be applied, so the log needs no new rule.

**Test.** `TestAnInvitationBeatsNoNewerFact` in `internal/core/placement`.

**Cost.** A candidate that stands during an invitation delays the grant by a round trip.
