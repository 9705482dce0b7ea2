# pg-drained-standby: a drained standby that was ahead blocked the failover

**Fixed.** A holder that is behind, and is chosen a second time, fetches the WAL from its peer.

A drained standby goes on acknowledging. If it was a row ahead when the primary was lost, the other won the lease and gave it back for ever, in the hope that the one ahead would be chosen.

The holder streams under token zero, which nobody counts, and seals again. It goes on only if it is then exactly where the peer promised to be (`fetch` in `lead.go`). If its own WAL is not a prefix of the peer's it cannot fetch, and the drain must be undone.
Our first version fetched at once. That changed which node leads after ordinary crashes, for no need.

`TestAcceptancePostgresFetchesFromADrainedStandbyThatIsAhead` shows it. Such a failover takes a second longer than another.
