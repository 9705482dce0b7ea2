# release-succeeds-falsely: a second Release returned nil though nothing had reached the cluster

**Fixed.** `Release` returns nil only once the token is known to be dead, however often it is called. Found by a reviewer of `e249da6`.

A `Release` whose context ended went on by itself, and the token had left the book of leases. The next `Release` found no such token, took it for dead, and returned nil
with no server in reach. A program that repeated it until it succeeded, and then exited, left its shard held for a ttl.

The broker now keeps the latest release of each token until the cluster says that the token is dead. A second call waits for that one, or begins another if it was refused.

The same search found four more outcomes that were told wrongly:

- A second `Close`, after one that was cut short, returned nil, and so did one whose releases were refused. It now says how many leases are left to run out.
- A `Close` that failed, and a `Release` that was refused, did not match `ErrOutcomeUnknown`, though both have an effect.
- An `Acquire` that had been granted a token too late to use, and then failed, did not either.
- Nor did a `Conn`'s write whose stream broke with any code but three.

`TestNeitherReleaseNorCloseSucceedsByBeingRepeated`, `TestAWriteWhoseStreamBreaksIsInDoubt` and the story `second_release` show it. It cost an entry in a map for each release under way.
