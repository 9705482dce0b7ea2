# stranger-chain: with no certificate at all, 55 handshakes a second made every lease lapse

**Fixed.** No signature is checked with a key that our authorities have not vouched for, and handshakes take turns on all three ports. Found by a reviewer of `e249da6`.

**How it showed.** A stranger offered a chain of its own making, with 100 P-521 certificates that all had the name of its issuer. On the HTTP port that ended 100 of 100 leases.

**The cause.** `x509.Verify` works upwards, and tries every offered certificate that has the issuer's name before it asks whether any is trusted. So the stranger chose both the number of checks and their price. And only the gRPC port
limited how many handshakes worked at once.

**The fix.** `credentials.pathsUp` adds an intermediate to the pool only once it has itself been verified, and refuses a chain of more than six. The turns have moved from the gRPC port to `callers.Ledger.Listen`, which all ports use.

**The tests.** `TestNoSignatureIsCheckedWithAStrangersKey` watches the stranger's keys, and needs no clock. `TestAChainMayHaveAFewIntermediatesInAnyOrder` and `TestAHandshakeKeepsItsTurnUntilItWaitsOrEnds` have the rest.
With 400 strangers at each of three real servers no lease ended, and no write waited for more than 0.3 s.

**The cost.** A chain with intermediates has each verified twice or more. New connections to the HTTP and Raft ports get a third of the cores.

**A wrong guess.** That a limit on the chain's length would do. With three namesakes the stranger still ended 15 leases.
