# sigterm-gives-a-position-no-time: an orderly stop leaves a shard unled if the position hook is slow

**Open.** Found by a model tester, on the real programs of 699a9561.

**How it shows.** The position hook takes 9 s of the 15 s that the manual allows, and the ttl is 10 s. At SIGTERM `hold` demotes, kills the hook after 8 s, and exits with 0. The shard stays unled beside a standby that has every write. It is what is left of orderly-stop-leaves-it-unled.

**Cause.** `internal/cli/sidecar` gives the node's `Close` one ttl for all shards.

**A cure to try.** Wait for the last readings, which have a limit of their own.

**Test.** `TestAnOrderlyStopWaitsForASlowPosition` in `verify/e2e` is expected to fail.
