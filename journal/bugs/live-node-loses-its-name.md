# live-node-loses-its-name: an election, or renewing by name, let a second process take a live node's name

**Fixed.** Found by a model tester on 699a9561. Another found the third case, as dead-process-keeps-its-name.

| how it showed | cause | fix |
|---|---|---|
| An idle node lost its name just after an election | One flag stood for both "it has left" and "this leader has not heard it" | A process is present, parted or unknown. A new leader begins with unknown, and waits for two missed heartbeats |
| The twin of a node that renews by name was told to retry for ever, and took the name at the first gap | Such a renewal prolonged the wait and could not end it, for the sake of `hold`'s watchdog | It counts as the process's own unless the node is a candidate. Candidates send heartbeats, and `hold` is one |
| A dead process's last heartbeat, held up at a paused follower, had its restart refused for good | One late heartbeat passed for proof of life | The proof is two, a quarter of a second apart. A process that has the old one's [lock](clone-deposes-the-primary.md) is never refused |

**What was tried.** A process counted as live from its registration. As once before, about twenty stories that use one name's registrations as their load then wrote almost nothing, and still passed.
So it counts only if it has named a `heartbeat_interval`, as the Go and Python clients do. Any other has nothing until its first call.
Marking the watchdog's renewals would have needed a field, which the watchdogs of older builds lack.

**Cost.** A node that closes just before an election, and starts again just after it, waits up to a second for its name. The twin of a node whose heartbeats are far apart is refused one heartbeat later.

**Tests.** `copies_test.go` in `verify/sim/world`, and three planted bugs. `TestARefusalIsRetriedUntilTheOldProcessIsHeard` sends a second heartbeat, and requires that the first refuses nobody.
