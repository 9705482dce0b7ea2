# entry-is-too-large-to-send: one accept can make an entry that no link carries

**Open.** Found by a model tester, on the real programs of 699a9561.

**How it shows.** Twenty JSON nodes with names of 255 bytes stand for 4,096 shards, with bare numbers. The holder dies, and the furthest replica accepts all its invitations in one call. The entry has 20 MB. Each leader stays for 20 s and commits nothing, and no shard had failed over after 45 s. If the servers lose power meanwhile, the cluster comes back only once the server with the entry is stopped and the risk is accepted. The Go client's accepts were too small to reach this.

**Cause.** A choice names every replica that it covers. An entry is bounded by its calls' weights, which leave that out, and `server/transport/link.go` drops a message of over 16 MiB. A `Reported` also weighs 1 KiB, and can have 4 MB of quorums.

**A cure to try.** Bound an entry by its encoded size, and grant only the part of an accept that fits.

**Test.** `TestTheChoicesOfOneAcceptFitInAMessage` in `internal/core/placement` is expected to fail.
