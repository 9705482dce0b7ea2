# servers-outgrow-a-container: servers do not keep to a small memory limit

**Open.** Found by a model tester, on the real programs of f716d47a.

**How it shows.** Run three servers under a memory limit of a few hundred megabytes, and write steadily. Each grows past the limit at about the same time. They only warn at their start.

**Cause.** The caches, the kept log and the feed for watchers have fixed sizes.

**A cure to try.** Size them by the limit of the server's control group.

**Test.** It has none yet.
