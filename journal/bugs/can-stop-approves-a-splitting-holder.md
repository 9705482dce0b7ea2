# can-stop-approves-a-splitting-holder: `can-stop` approved the holder of a shard that was being split

**Fixed.** Found by a model tester, on the real programs of 699a9561.

**How it showed.** After `lease retire --keep-metadata` the holder goes on, and will have no successor. `node can-stop` said that it was safe to stop, and nothing then served the data.

**Cause.** Every retired shard was left out, held or not.

**Fix.** The holder of a retired shard is refused until its lease is released or revoked.

**Cost.** None.

**Test.** `TestTheHolderOfAShardThatIsBeingSplitCannotStop` in `internal/core/placement`. The tester's script passes.
