# pg-founding-copy: a copy from before the first primary could found the database again

**Fixed.** The first promotion needs all three nodes, as any does among nodes that are in doubt.

It was found by reading. Two nodes that had never had any WAL were let off the rule of [pg-old-copy](pg-old-copy.md), so that a cluster could begin with two. But a node that is put back to the directory that `init` made looks just the same.
Beside a node that had never followed, it would have been promoted with no rows, and the true primary replaced by a clone of it.

The exception has gone from `promise.suffices`. The case "two that only look new" of `TestAPromotionNeedsTwoNodesThatAreSureOrAllThree` fails with it.

It costs the start with two nodes. Whoever wants that removes the file `doubt` from both, as the log says.
