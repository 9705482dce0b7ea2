# python-dead-replica-stops-its-shard: a Python node could not say that its replica was down

**Fixed.** Found by a model tester on 699a9561, as one case of orderly-stop-leaves-it-unled.

**How it showed.** A holder's database died, `position` returned `None`, and the program called `close()`. The shard waited for that node, though a standby had every write.

**Cause.** Python had one way to fail a reading, and it meant "unread". The manual did not say that this makes a shard wait.

**Fix.** `position` may raise `ReplicaDown`, as a Go node returns `ErrReplicaDown`. `None` still means that nothing is known, so the shard still waits. A position may also have a third number, `unsure`.

**The tester's script** was run with one line of its node changed: it raises `ReplicaDown` where it returned `None`.

**Test.** `a_replica_that_is_down_gives_no_last_word` in `python_bids.py`.
