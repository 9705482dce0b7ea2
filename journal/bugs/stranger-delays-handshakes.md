# stranger-delays-handshakes: anybody who reaches a port can delay its new connections

**Open.** Found by a model that read the pages of e5991674.

**The cause.** Handshakes take turns on a third of the cores, in the order of the kernel's backlog. Nobody has a name until the handshake is over. Connections that exist are not affected.

**No fix was built.** Turns by address would need every connection to be accepted first, and would make a fleet behind one address wait for anybody who has many.

**The test.** `TestAStrangersHandshakesDelayNoOtherAddress` in `internal/server/callers`, which is marked.
