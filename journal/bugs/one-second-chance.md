# one-second-chance: a replica that was behind was chosen after two lost calls

**Fixed.** Found by the simulator, in three seeds of three builds. Two gave a shard to a replica that was behind a live one. The third tried a failed replica again before its untried equal.

**How it showed.** In each trace, node after node fell silent for 1.5 s, on links that lost nothing. A canvass waits for 1.2 s.

**Causes.** There were two.

1. A leader dropped a relayed call if a later one from the same relay had overtaken it. That had been rare, until nodes sent every call by a follower. The three runs had seven, five and seven such drops.
   A node has one bid or accept open at a time, so each drop silenced it until the relay gave up. "Serve a relayed call that a later one has overtaken" ended this.
2. A canvass was repeated for a silent node only [once in a vacancy](../leases/choosing.md#what-went-wrong-on-the-way). If a laggard's silence had used that up, one lost call of the furthest replica was enough. This fault was older,
   and a broken connection between two servers can still lose calls.

**Fix.** Each candidate of a canvass has its own second chance (`bid.missedOnce`). An invited node that is level with the next has one too, if the next has failed before.

**Tests.** `TestTheFurthestIsNotPassedOverForOneLostCall` and `TestAnUntriedEqualIsNotPassedOverForOneLostAccept`. The planted bugs are `one-second-chance-for-all` and `overtaken-call-is-dropped`.

**Cost.** Beside a candidate that renews but never answers, every canvass that leads to an invitation takes 2.4 s. Before, only the first did. Each further candidate that misses a question adds 1.2 s.

**Wrong guesses.** Sleeping vacancies, the pace of notices, glances and kept candidacies were all new, and were suspected. None had a part in it.

**What is left.** A node that loses two calls in one canvass is passed over. Only a `max_lag` bounds the loss then.

**Later.** A live candidate that may be further is now waited for however many of its calls are lost. `TestTheFurthestIsNotPassedOverForLostCalls` shows it. See [the five rules](../leases/five-rules-of-choosing.md).
