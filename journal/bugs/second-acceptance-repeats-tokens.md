# second-acceptance-repeats-tokens: two acceptances leapt to the same revision

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** The operator took snapshots while a node was barred, accepted the loss, and later put them back. The second `accept-loss` issued the first one's tokens again.

**Cause.** The revision leapt 2<sup>40</sup> past what the barred nodes had first told of.

**Fix.** It goes to the wall clock, by the function that a restore uses. We did not have bars follow their nodes' later claims, since the node that saw the first acceptance need not call at all.
The cost is a restore's assumption: the leader's clock must not be behind that of an earlier acceptance. Tokens then have sixteen digits.

**Test.** `TestAnAcceptanceThatIsItselfLostRepeatsNoToken`, with the planted bug `acceptance-leaps-alike`.
