# watch-spins-at-a-spare: a watch of etcd's API at a spare took a core for good

**Fixed.** Found by reading.

**Cause.** A watcher asks again while there is no leader, since etcd's client takes that error for the end of all its watchers. A member makes each attempt last 5 s. A spare refuses at once, so the loop never
waited, and never looked whether its caller had gone. The client got no events and no error, and so tried no other server.

**Fix.** A spare ends the stream as unavailable, in other words than "no leader". A pause in the loop would have saved the core, and left the watcher deaf.

**Test.** `TestASpareSendsAWatcherElsewhere` in `internal/server/etcd`.
