# shares-add-up: a few certificates together filled a class of calls

**Fixed for open calls, and open for the log's backlog.** Found by a model that read the pages of e5991674.

**The cause.** A caller may have an eighth of a class open at each server. So eight callers filled it, or three that used three servers, and the leader refused whoever came next.

**The fix.** Calls that come while a class is over half full are counted by certificate, and none may have more of those than is still free (`requests/crowd.go`). However many flood, some room stays for a caller that has nothing open.
To count every call would cost each heartbeat a look in a map. Smaller shares would only raise the number that it takes.

**The test.** `TestManyCertificatesTogetherDoNotFillAClass` in `internal/core/replica`.

**The cost.** A flood is refused a little sooner. Calls in plain text have no certificate, and are not counted. A caller's first call is let in whatever its size, so a few dozen certificates with 1 MiB each can still fill the class of writes.

**What is open.** The bound on the log's backlog is not counted by certificate. In one run, a flood by twelve had 26 of another caller's 228 calls refused for that, and none for too many open calls.

**What is open.** Teams' shares of etcd's keyspace add up too. `TestManyTeamsTogetherLeaveRoomForAnothersKey` in `internal/core/keyspace` begins with its last MiB, which four teams use up. It is expected to fail. The room for open writes and for failovers has no such test.
