# mariadb-stopped-applier-turns-healthy: a MariaDB standby that could not apply a statement kept turning healthy

**Fixed.** Found by a model tester.

**How it showed.** `DROP USER` named an account that only the primary had. No standby applied anything more, and `health --strict` passed in 8 of 40 tries.

**Cause.** The driver fetches the log afresh for an applier that has stopped, and took the standby for following as soon as both threads ran.

**Fix.** After such a fetch, it waits until the applier has got further than before, or has stopped again.

**What is left.** The standby is called behind [only after some seconds](stuck-standby-is-healthy.md), and an operator must mend the cause.

**Test.** "an applier that stops again is not following" of `TestMariaDB` in `internal/database/mysql`.
