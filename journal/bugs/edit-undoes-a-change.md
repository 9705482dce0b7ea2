# edit-undoes-a-change: `replace`, typed in the last phase of an `add`, removed the servers just added

**Fixed.** Found by a tester who had not written the code. No data was lost, but a cluster that had grown to five went back to three, and the command said that all was well.

**How it showed.** `tenure cluster add` with `--no-wait`, and then `tenure cluster replace` in a loop until it is accepted. With syncs of 100 ms it happened in 4 rounds of 10. `add` and `remove` could do the same.

**Cause.** While a change is in flight, an edit is worked out from the voters before it, so that a repeat comes to the same request. `if_config` guards that against a change in between. But the last step of a change makes no
configuration. An edit that read the history in that phase, and arrived just after it, passed the guard with the old voters.

**Fix.** In that phase the edit starts from the new voters (`Edit.apply`). A repeat still comes to the same request, and any other is refused or builds on the change.

**Test.** `TestAnEditInTheLastPhaseOfAChangeDoesNotUndoIt` in `internal/cli/operator`.

**Cost.** None.

**Wrong guess.** That a configuration's number stands for the whole state of the membership.
