# pg-overridden-quorum: `alter system` let a primary commit alone for a second or two

**Open in part under the driver; see the end.** In the example: `synchronous_standby_names` is on the server's command line, which outranks every file. Our own pages had admitted some or all of it, and a reviewer of `e249da6` named it as a broken promise.

**How it showed.** A superuser ran `alter system set synchronous_standby_names = ''` and reloaded. Until the check hook deposed the primary, commits waited for no standby, and were lost if another node was promoted without them.

**The cause.** The setting named the token, so it had to change by a reload, and `postgresql.auto.conf` is read after every other file.

| the cure | why not |
|---|---|
| an `include` at the end of `postgresql.auto.conf` | `alter system` rewrites that file, and drops it |
| make that file impossible to write | it takes `alter system` away for every setting. PostgreSQL 15 has no finer switch, and no event trigger fires for it |
| check more often | it only narrows the gap |
| the token on the command line | it is not known when a standby starts, and a restart at each promotion would add crash recovery to every failover |
| **a random name on the command line** | chosen, and the only one that was built |

**The fix** (`quorum.go`). A server is started as a standby and promoted at most once, so a name that is drawn at its start is as much one reign's as the token is. A follower asks for that alias in the query that gives it the token and the history.
The one restart within a reign, which [lowers a limit](pg-lower-setting.md), keeps the alias. A server that has none was started by hand, and is restarted before it seals or follows. The hooks no longer look at the setting.

`restart_after_crash = off` is on the command line too. With it overridden, a primary recovered in place, and showed the commits that had been waiting for a standby.

**The test.** `TestAcceptancePostgresCommitsNothingAloneWhateverIsSet` in `verify/e2e` fails without the fix. It replaces one that required such a primary to step down.

**The cost.** `pg_stat_replication` no longer shows the token; `show tenure.token` does. A node of `e249da6` follows under the token, which an upgraded primary does not count, so upgrade the standbys first.
A session can still opt out with `synchronous_commit`, as it always could.

## Under the driver

A model tester found it again in 699a9561: `ALTER SYSTEM RESET ALL` on a primary that was cut off lost five rows. The driver does not own the command line, so it ends `postgresql.conf` with a line that names nobody. A reset then makes commits wait until the next check. `TestAcceptanceResettingAllSettingsLiftsNoQuorum` shows that. If that file cannot be written, the log gives the line.

An explicit `ALTER SYSTEM SET` outranks every file, and takes effect before anybody can look. The next check puts the setting back, and the primary leads on only if a standby then has all of its WAL. Otherwise the shard waits for its last position. `TestAcceptanceNoSettingLetsAPrimaryConfirmAlone` is expected to fail for that half second.
