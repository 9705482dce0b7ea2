# orderly-stop-with-many-candidates: an orderly stop costs the cube of the number of candidates

**Open.** Found by a model tester, on the real programs of 699a9561.

**How it shows.** Each shard has positions and 64 candidates, and a third of 192 nodes stop in good order. Their 15,000 shards are unled for 5.4 to 6.5 s, and healthy nodes' requests are given up. With 9 candidates it takes 0.6 s.

**Cause.** Once a shard has a final position, every bid runs the whole canvass again (`placement/canvass.go`), which searches a list for each candidate. That was 59% of the leader's CPU.

**A cure to try.** Canvass again only for a bid that could win, and index the bids.

**Test.** `TestAnOrderlyStopIsQuickWithManyCandidates` in `verify/e2e` (slow) is expected to fail.
