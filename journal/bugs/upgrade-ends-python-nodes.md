# upgrade-ends-python-nodes: an upgrade ended every Python node whose declared quorum had a mistake

**Fixed.** A model tester found it on the real programs.

**How it showed.** Three nodes declared the members `"pa, pb, pc".split(",")`. They started and led at version 10. After `tenure cluster upgrade`, all three ended at once.

**Cause.** A quorum is first sent when the cluster can take it, and only the cluster checks it. The task that sent it ended the node if it failed. The Go client checks a quorum itself, at any version.

**The fix.** The refusal is logged as an error, and the node goes on as it did at version 10. Its next start fails with the same message.

**Cost.** Up to 127 sound quorums in the same request stay undeclared too.

**Test.** `TestThePythonClientBidsOnlyWhatStillHolds` in `verify/e2e`.
