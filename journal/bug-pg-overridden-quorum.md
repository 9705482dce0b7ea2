# pg-overridden-quorum: `alter system` lets a primary commit alone for a second or two

**Open.** The check hook deposes such a primary, but only after the fact.

**How it shows.** A superuser runs `alter system set synchronous_standby_names = ''` and reloads. Until the next check, commits wait for no standby, and are lost if another node is promoted without them.

**The cause.** The setting names the reign, so it must change by a reload, and `postgresql.auto.conf` is read after every other file.

| the cure | why not |
|---|---|
| an `include` at the end of `postgresql.auto.conf` | `alter system` rewrites that file, and drops it |
| make that file impossible to write | it takes `alter system` away for every setting. PostgreSQL 15 has no finer switch, and no event trigger fires for it |
| check more often | it only narrows the gap |
| the command line, which outranks the file | the token is not known when a standby starts, and a restart at each promotion would add crash recovery to every failover |

None of these was built. One that should work has not been built either: a server leads at most once, so its command line could name a random standby, which followers learn when they confirm its token. That changes how every standby is counted.

**The test.** `TestAcceptancePostgresCommitsNothingAloneWhateverIsSet` in `verify/e2e`.
