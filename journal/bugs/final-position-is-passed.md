# final-position-is-passed: a final position counted though a replica had more of that epoch

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** After `RESET MASTER` a MariaDB holder's last position was below its standbys', and no other member was waited for.

**Cause.** A final position was believed whatever the offers showed.

**Fix.** It is not final beside a higher offer of its epoch, so the quorum and the usual waits apply. That a position has fallen is for the driver to notice.

**Cost.** None.

**Test.** `TestAPositionThatAReplicaHasPassedIsNotFinal` in `internal/core/placement`.
