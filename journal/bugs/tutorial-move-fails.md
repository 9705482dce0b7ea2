# The tutorial's move failed

**Found by** a model that tested 41cb1156, and followed the tutorial to the letter.

**How it showed.** `tenure lease move orders db2` exited with 1 in three runs of three. The shard was vacant for 5.2 s, and went back to db3. The step worked at e5991674.

**Cause.** The page left db2 at position 90 and db3 at 100. A move now fails if its target does not catch up, and the page had not been changed with that rule.

**Fix.** The page has db2 catch up first.

**Test.** None in the repository. The finder ran the page's commands with the added step once, and they worked.
