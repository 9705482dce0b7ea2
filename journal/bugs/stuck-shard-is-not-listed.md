# stuck-shard-is-not-listed: a shard that waited for an operator's word was in no list

**Fixed.** Found by freezing a holder and all of its sponsors under `tenure hold`.

**How it showed.** `tenure lease get` called the shard unled, and `tenure lease list --unled` printed nothing. The status names five such shards at most, so the rest could be found only one by one.
A certificate for some prefixes is told no totals, and its `tenure health` goes by that list. After a plain `lease revoke` the shard was listed, but as being waited out, which it never would be.

**Cause.** The list asked only placement, for which a shard with a lease is led.

**Fix** (`describeStuck` in `replica/leader/find.go`). The list asks the failsafe first. The status still counts these shards apart from the unled ones, since they have their own alert.

**Test.** `TestAShardThatWaitsForTheWordIsListedAsUnledWithThatReason` in `verify/sim/outages`.
