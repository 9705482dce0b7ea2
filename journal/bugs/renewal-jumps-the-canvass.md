# renewal-jumps-the-canvass: a holder's acquire won a new lease past the candidates and a move

**Fixed.** A holder renewed by `lease/acquire` with a new request id, while its release was being committed. It was granted a new token, though the shard had a live candidate, and an operator's move was dropped. There was never a second holder.
Found by a tester who had not written the code.

**Cause.** Such an acquire goes through the log, so that its id is recorded. Only the leader asks whether a node is permitted a vacant shard, and when it proposed this one the shard was not vacant.

**Fix.** It waits while a release, an expiry or a revocation of the lease is in the log (`Office.MayRecord`), as an acquire with no id did already.

**Test.** The story `renewal_behind_a_release`, with the planted bug `renewal-jumps-the-canvass`.

**Cost.** None.
