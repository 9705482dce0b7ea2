# memory-creeps: a server's memory rises for hours

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** It rose in every quarter of [an hour under faults](../runs/an-hour-under-faults.md). A model tester then watched a server through 24 minutes of churn. Its live heap went from 251 to 281 MB, with no trend in goroutines or files.

**Cause.** The feed for watchers, retired names, and the histories of failovers, departed shards and callers add up to about 300 MB, after some six hours. By arithmetic they explain 60 of that hour's 99 MB. The rest is untraced.

**A cure to try.** Profile a run of eight hours.

**Test.** It has none yet.
