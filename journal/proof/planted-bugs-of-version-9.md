# Planted bugs that version 9 had hidden

The first whole hunt by simulated means since `e5991674` ran on `6091f358`, in 25,600 s of CPU. Of 547 hunts, 541 found their bug. None of the six misses was a fault of the product.

| planted bug | why it was missed | what finds it now |
|---|---|---|
| `ended-run-is-seated`, `thawing-leader-crosses-a-census` | Heirs of seated runs can now close a second census, so the story had its leader in time. | The stories also count the censuses. |
| `commit-of-a-seat-not-stored`, and `commit-index-not-stored` in one of its two stories | The restarted servers work out between them what their disks did not say. | A new block starts one server alone, and asks what it has applied. |
| `move-outlives-its-holder` | A plain move no longer skips the comparison of positions, so it did no harm by standing. | A row with a move that accepts a loss. |
| `relayed-unary-call-has-a-session` | It was filed for the simulator's search, whose nodes all have sessions, so no seed could find it. | Its story, as before. It is now filed under `guards`. The search still has no node that makes unary calls. |

We kept the guards of the first two rows. Each saves a census, during which the loss of one more server would stop the cluster.
