# interim-keeps-by-an-old-sum: a new leader could say `kept` though the sum of tokens differed

**Fixed.** A tester who had not written the code found it by reading. It made no second holder, and prolonged no lease: a new leader starts every count again.

**Cause.** A leader that is not yet in office compared `if_token_sum` with its table, which may lack grants, releases and revocations that have committed.

**Fix.** If the rest of its log has any of those for the node, it keeps nothing by the sum.

**Test.** The story `interim_sum` of `lease`.

**Cost.** Such a node names its leases until the leader is in office. The Go client does not use the field.
