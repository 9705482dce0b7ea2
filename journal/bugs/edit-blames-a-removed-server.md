# edit-blames-a-removed-server: an edit that raced a change was refused for naming a server that it had not named

**Fixed.** Found by a tester who had not written the code. Nothing was changed wrongly.

**How it showed.** `tenure cluster replace`, typed as another change ended, failed with `INVALID`: a server "was removed from this cluster", and should be restarted on an empty directory.

**Cause.** An edit works out the voters from one configuration, and begins again if it is told `CONFLICT`. But the leader looked at the addresses before it looked at `if_config`.

**Fix.** If the addresses will not do and `if_config` is stale, the refusal is `CONFLICT`.

**Test.** Two cases of `TestPlan` in `internal/core/membership`.

**Cost.** None.
