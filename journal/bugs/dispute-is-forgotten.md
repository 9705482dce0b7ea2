# dispute-is-forgotten: a node that had heard of two clusters joined the wrong one when its own server restarted

**Fixed.** Found by a model that tested [the poll](restarted-node-joins-another-cluster.md).

**How it showed.** A `hold` with one address of each cluster rightly waited. Its own server was restarted, and it joined the other cluster: two primaries, in two runs of two. It had also logged nothing while it waited.

**Cause.** An address's error replaced its claim. The poll's trouble was read only when the context ended, and `hold`'s never does.

**Fix.** A claim stands until that address makes another. A node logs its trouble while it waits.

**Test.** `TestADisputeIsLoggedAndOutlastsARestartOfOneSide` in `client`.

**Cost.** Stopping the stranger does not end the wait. The node must be restarted too.
