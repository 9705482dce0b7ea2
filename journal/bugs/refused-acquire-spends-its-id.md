# refused-acquire-spends-its-id: an acquire that was refused for its ttl had an effect

**Fixed.** A tester who had not written the code found it by reading.

**How it showed.** A holder asks for another ttl, and is told to release the lease first. It does, sends the request again, and is refused as `TOO_OLD`.

**Cause.** The table recorded a holder's request id before it looked at the ttl. The simulator's model did the same.

**Fix.** Only an acquire that renews is recorded. Entries of earlier rules do as they did (`TestAnAcquireOfFormat6SpendsItsIDThoughItIsRefused`).

**Test.** The story `refused_for_its_ttl` of `lease`.
