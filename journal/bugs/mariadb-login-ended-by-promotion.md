# mariadb-login-ended-by-promotion: a standby that logs in during its holder's promotion fails to follow

**Fixed.** No write was lost. `tenure hold` logged an error that blamed the password, and the standby followed only at its next try. Under a quorum, commits could wait that long.

**How it showed.** `ask the holder, which must have the same user and password: invalid connection`, in 3 of 13 runs of `TestMariaDB` on crowded cores.

**Cause.** A promotion ends every session of another user, since each has the old `server_id`. One that is still logging in is listed as `unauthenticated user`, and so was ended too. Standbys connect at just that time, to wait for the promotion.

**Fix.** A standby whose wait fails connects once more. The promotion lists the sessions only once, so it cannot end the second connection.

**What was not chosen.** The promotion could spare such sessions. But one may be an application's, and it has taken the old id by then. A standby with that id would skip its writes.

**Test.** The story "a standby logs in just as its holder is promoted" of `TestMariaDB` in `internal/database/mysql`. It holds the login back until the promotion has ended, and gave that message without the fix.
