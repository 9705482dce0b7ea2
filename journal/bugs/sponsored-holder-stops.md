# sponsored-holder-stops: a covered holder is revoked on a path that flaps, or stops on a dead connection

**Open.** Found by a model tester, on the real programs of 699a9561.

**How it shows.** Cut the nodes off from the servers for 4 s at a time, and mend that only until the holder is renewed. It never lapses, and after three or four gaps its lease is revoked as late. Or, during an outage, drop the packets of the one connection between a holder and a sponsor, and let new ones pass. The holder stops after 6 s, until the servers are back.

**Cause.** `lease/revoke.go` adds a second of lateness for each silence, and `holder/leases/late.go` ignores promises. `peerlink/link.go` has one ask in flight, and waits a whole ttl for it. Trial patches proved both.

**A cure to try.** Start the count of lateness afresh after a silence. Dial again when the next ask falls due unanswered.

**Test.** `TestAHolderKeepsItsLeaseThoughItsPathToTheServersFlaps` in `verify/sim/outages` is expected to fail.
