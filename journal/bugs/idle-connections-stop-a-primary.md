# idle-connections-stop-a-primary: a stranger's idle connections used up a hold's files

**Fixed.** A model tester found it on the real programs.

**How it showed.** Connections that said nothing were opened to the failsafe's port, or to the health port. Within 2 s `hold` could run no hook, and stepped down.

**Cause.** Both ports accepted without limit.

**The fix.** Both are behind `internal/network/gate`. Strangers have 1,024 connections, or an eighth of the process's files if that is less. Peers that have shown a certificate have another eighth. When there is no room, the oldest connection of the largest group is closed. A group is one name, or else one address's connections that have spoken, or those that have not.

**Rejected.** To stop accepting at a limit would let a flood fail HAProxy's checks, and so close every connection to the primary. To close the oldest of all would let a flood push out an idle link to a sponsor.

**Test.** `TestAFloodPushesOutOnlyItsOwnConnections` in `internal/network/gate`, and `TestIdleConnectionsTakeFewOfAHoldsFiles` in `verify/e2e`.
