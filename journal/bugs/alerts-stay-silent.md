# alerts-stay-silent: some alerts needed a series that their own disaster removes or resets

**Fixed.** Two were reported. Reading every rule for the same fault found the rest. Each row is a case in `deploy/alerts_test.yml` that fails on the old rules.
The series there are made up; no real Prometheus was run.

| disaster | why nothing fired | now |
|---|---|---|
| Servers return on old volumes, and refuse nodes before their first scrape | `increase` ignores a first value | any value above zero, so it lasts until that server restarts |
| Discovery drops a dead cluster's targets | there is no `up` | the job is remembered for a day. `absent` alone misses one cluster of two |
| No target was ever found | the same | `absent_over_time` |
| The leader's loop hangs, and nobody takes over | scrapes read its last status | a leader counts only while its loop turns |
| Leaders in turn hold writes back | the average was of each server | it is of the cluster |
| A server crashes again and again | its counters and every `for` begin again | `TenureServerRestarting` |
| A certificate expires | scrapes fail, so the alert resolved | the last value counts while the target is down |

**What remains.** The figures that only a leader reports are missing while there is none, when `TenureNoLeader` fires instead.
