# joint-stop-leaves-it-unled: a shard waited for a database that had been stopped together with its hold

**Fixed.** Found by a model tester, on the real programs of 699a9561.

**How it showed.** Redis and `hold` got SIGTERM together, as in a pod, and Redis took 2 s to end. Its demotion succeeded by its ending, so it gave no last position, and a shard with no quorum waited for that node.

**Cause.** A death was looked for only before the demotion.

**The fix.** It is looked for after a driver's demotion too, unless that restarts the database or `hold` has had to kill it.

**Test.** `TestAcceptanceAShardFailsOverWhenItsDatabaseIsStoppedWithHold` in `verify/e2e`.
