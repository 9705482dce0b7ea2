# second-hold-harms-the-first: a second hold demoted the first one's primaries, or took its name at a restart

**Fixed.** A model tester found it on the real programs.

**How it showed.** The service's command, run by hand from another folder, demoted every primary before it was refused. And a second unit on one machine, with the same name, tried every second until the first was restarted. It then kept the name for good.

**Cause.** A `hold` looked for another by a post whose name has the working directory and the stop hook. The unit was restarted after any failure.

**The fix.** A `hold` also takes a post for its node's name and its servers. While another has that, it demotes nothing until the cluster has given it the name. If the cluster refuses, it exits with 3, after which the shipped unit is not restarted. A refusal with no other `hold` on the machine is still tried again, since it may come from a watchdog that is finishing.

**Rejected.** To leave the directory out of the old post would hide the watchdogs of the last release at an upgrade. To put the unit's user in the node's name would need new certificates everywhere.

**Test.** `TestAHoldThatIsStartedAgainFromAnotherFolderLeavesThePrimaryAlone` in `verify/e2e`.
