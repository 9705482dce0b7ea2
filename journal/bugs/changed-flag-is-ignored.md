# changed-flag-is-ignored: a member restarted with another port, and callers were still sent to the old one

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** A member was restarted with another `--http-listen`, and all was called healthy. When it came to lead, a Python node was sent to a closed port and lost its lease. A corrected `--zone` was ignored as silently.

**Cause.** The configuration keeps the record with which a server joined, and nothing compared that with its flags.

**Fix.** The [checkup](expired-server-stays-leader.md) compares the name, the zone and the three addresses. Any difference is in the log, the status, `tenure health`, the alerts and a reshape's warnings. If nothing listens at an address to which callers are sent, the server is also unready, and leads only if no other can.

**Other ways.** A refusal to start would have stopped, at an upgrade, servers whose flags had long differed harmlessly, perhaps a majority. To adopt the new flags needs a new step of the log, and would let a copy of a directory move its original's address. So the record still changes only by a replacement.

**Test.** `TestAServerWhoseFlagsHaveChangedIsReportedAndNotHandedTheLead` in `verify/e2e`.

**Cost.** A cluster is degraded while a flag differs, even if both spellings reach the server.
