# pg-former-primary: a former primary answered beside its successor

**Fixed.** The kernel shuts a primary down before its lease can end, and nothing else can start it. Our own pages had admitted some or all of it, and a reviewer of `e249da6` named it as a broken promise.

It served stale reads after `pg_ctl start`, and when `tenure-postgres`, `hold` and the watchdog were killed or frozen together. Each defence needed one of our processes to run.

`hold` now tells the monitor hook the lease's deadline. The hook sets a POSIX timer that sends it SIGKILL then, and holds a pipe whose closing has the kernel send the postmaster SIGQUIT (`fuse.go`). Applications are let in only after that.
A parent-death signal and a timer in `tenure-postgres` would have been shorter, but a pause of that process alone would then kill a healthy primary, and it knows nothing of the lease.
`data/postmaster.opts` is a link to a descriptor that only we pass, and PostgreSQL does not start unless it can write there. A setting would not do: `postgresql.conf` gets replaced from templates.

`TestAcceptancePostgresEndsAPrimaryWithNoProcessOfOurs` shows all three. `TestAcceptancePostgres` had required that such a primary stay up, to see that it commits nothing; it now holds the pipes open, which keeps the open sessions alive.
[A postmaster that is frozen too](pg-frozen-postmaster.md) took more.

It costs a descriptor in `hold`'s interface, and `tenure-postgres` no longer leads under an older `tenure`.
