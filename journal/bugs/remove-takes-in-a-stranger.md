# remove-takes-in-a-stranger: removing two voters gave a vote to a spare that nobody had named

**Fixed, if the operator's machine can reach that spare.** Found by a model that tested e5991674.

**How it showed.** A dead voter's address had gone to a spare that was restored for another cluster. `cluster remove` of two other voters made it a voter, and its restored state was deleted.

**Cause.** `add`, `remove` and `replace` send the leader the addresses that are to vote, and the leader takes any spare at one for the operator's choice.

**Fix.** Those commands first look at the voters that stay, and refuse if a spare of another name answers for one. For the leader to check, the request would have to say which addresses are new; that was not built.

**Test.** `TestAnEditTakesInNoSpareThatNobodyNamed` in `verify/e2e`.

**Cost.** An edit that keeps a dead voter begins a second later.

A tester of the fix found that a restored spare was still taken if it had the dead voter's name. One with a restored state is now refused whatever its name.
