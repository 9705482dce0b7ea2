# rest-after-a-move: a healthy former primary declined, and a replica that was behind won

**Fixed.** Found by a tester who had not written the code.

**How it showed.** A shard was moved, and its new holder was drained 0.3 s later. The shard went to a replica at position 1, past the former holder at 9. The same happened if the new holder's promotion failed.

**Cause.** `hold` declined for a second after every release. That is meant to keep a database that has failed from spinning.

**Fix** (`keeper.lead`). After a move or a drain the second is counted from the grant. So only a reign that was shorter than that is followed by a rest, and a shard that comes straight back to a drained node still cannot spin.

**Test.** `TestAShardWhoseMoveFailsGoesBackToTheFurthestReplica` in `verify/e2e`.

**Cost.** None was found.
