# reshape-takes-effect-twice: one command whose answer was lost began two changes

**Fixed.** Found by a tester who had not written the code. No data was lost, but the second change undid what another operator had been told was done.

**How it showed.** The leader's answer to `tenure cluster replace` was lost for three seconds, in which another operator cancelled the change. The command began it again, and succeeded. In the same way
one `tenure cluster reshape` shrank a cluster to three, and then shrank it again after somebody else had grown it to five.

**Cause.** A `Conn` repeats a reshape whose answer is lost. [Moves and drains](late-move.md) had been given a date for that, and a reshape had not. `replace`, `add` and `remove` did send `if_config`, but took
the repeat's `CONFLICT` as leave to work the edit out afresh.

**Fix.** A `Conn` gives a reshape that has no `if_config` the number of the present configuration. A change begins by making another, so of all the copies only one can begin anything. Neither the `Conn` nor `Amend` tries
a later number once a copy is unaccounted for. A repeat still joins its change, or is told that it is done, unless something else has happened since. Then the command fails, and says to look at the history.

We looked at the other commands too. A cancellation names its change, a revocation its token, and `init` its founders' ids. A transfer can still be repeated, which changes only who leads.

**Test.** `TestAReshapeWhoseAnswerIsLostBeginsOnlyOnce` in `internal/cli/operator`. The tester's two cases were run again on real servers.

**Cost.** A read of the status before each reshape. If an answer is lost *and* the configuration changes for another reason, such as a repair, the operator must look and ask again. A caller with no `Conn`
must send `if_config` for itself, as `cluster.proto` now says.
