# vouched-servers-wait: the status promised that a bare majority of vouched servers carries on

**Fixed**, in the advice. Found by a tester who had not written the code.

**How it showed.** With one voter of three dead, the other two were vouched for as `tenure cluster status` said. They waited until `tenure cluster accept-risk`.

**Cause.** No witness has seen where a copy has been, so a vouched server starts as [after a reboot](reboot-beside-a-dead-server.md). That is sound: it is what keeps two copies that were vouched for falsely from losing writes.
The advice was older than that rule.

**Fix.** The advice, and the pages on moving a directory, now tell of the wait and of the way out.

**Tests.** In `verify/e2e`, `TestAClusterThatWasStartedOnCopiesRefusesInitAndComesBackAsStatusSays` has the advice, and `TestTwoServersThatHaveGoneBackWaitForTheThird` the wait itself.

**Cost.** None.
