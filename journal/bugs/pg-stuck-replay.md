# pg-stuck-replay: a standby whose replay was stuck won the lease, and kept it for a minute

**Fixed.** Found by a tester who had not written the code. It lost no row.

**How it showed.** One standby's `startup` process was paused, and the primary's postmaster was killed. Two sound nodes were up at once, but commits stopped for 60.7 s.

**Cause.** A standby bids what it has received, so this one tied with the others. As holder it waited for its own replay until `--promote-time` was up.

**Fix.** A holder gives up after 10 s of its own seal, once the promises of the other two would promote one of them (`whileNeeded`). The same case now takes 10.5 s.

**Wrong guess.** To give up whenever replay stands still. If this node is needed, that would spare it the kill at `--promote-time`, which is all that may free it.

**Test.** `TestAHolderThatIsSlowToSealGivesWayOnlyToPeersThatCanDoWithoutIt` in `examples/postgres` has the rule. The whole case was run by hand.

**Cost.** A move to a standby that needs over 10 s to replay fails, if both others are ready. Commits then resume on one of those.
