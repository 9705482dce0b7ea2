# many-reads-never-finish: 600 open reads of 1 MB on one connection all failed

**Fixed.** Found by a model that tested e5991674.

In 15 s none succeeded, and 3,600 failed with a closed connection.

**The cause.** The requests were small, so all were read before any had been charged. The answers piled up until the ledger closed the connection.

**The fix.** A call that may have a large answer first reserves room for it, of 32 MiB for each connection, and waits while its caller has as much unsent. To stop reading the connection would also have stopped the updates of its window.
If a call with room finds no leader, those behind it are told so at once. In the same case 881 reads succeeded and none failed, on three busy cores.

**The test.** `TestLargeAnswersAreMadeNoFasterThanTheyAreSent`, in `internal/server/etcd`.

**The cost.** A connection has at most 32 calls with ranges under way, or 8 of the heaviest.
