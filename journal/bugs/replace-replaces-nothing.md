# replace-replaces-nothing: `cluster replace` succeeded, and the old server was still a voter

**Fixed.** Found by a model that tested e5991674.

**How it showed.** The command exited with 0 if the newcomer came from the same disk image as the old server, or was to have its address and had not started. A script then switched off a voter.

**Cause.** The leader is sent only the wanted addresses. It took the newcomer's for the old server's, and so saw nothing to do. Nothing checked that the old server had gone.

**Fix.** An edit that changes nothing now fails if what it removes is still a voter, unless a member answers in that place, as after an earlier run of the same command.

**Test.** `TestAReplacementThatChangesNothingFails` in `verify/e2e`.

**Cost.** None was found.
