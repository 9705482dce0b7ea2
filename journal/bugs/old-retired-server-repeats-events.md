# old-retired-server-repeats-events: after an import, a watch gave the same events over and over

**Fixed.** Found by a model that tested the fix of [etcd-lock-after-a-restore](etcd-lock-after-a-restore.md).

A cluster of e5991674 was reshaped onto new servers and upgraded. A client still watched at a retired server. After an import, two puts reached it as 333 events.

**The cause.** An import leaves a gap in the revisions, which a page of events gives in a new field, `skipped`. The old server dropped the field, misnumbered the page, and asked for it again. The version gate covers only members, and a retired server calls as a client does.

**The fix.** A page that begins with a gap is sent as `COMPACTED`, with its events. A server that knows `skipped` goes on, and an old one has its watchers read afresh.
The request could have said that it knows of gaps, but that is a new field, sent to leaders that may be old.

**The tests.** `TestAServerThatKnowsOfNoGapsTakesOneForTheEndOfTheWindow` in `internal/core/keyspace`, and `TestAServerThatStoresNothingGoesOnAcrossAGap` in `internal/server/etcd`.

**The cost.** An import cancels the watches at a retired server of the old build.
