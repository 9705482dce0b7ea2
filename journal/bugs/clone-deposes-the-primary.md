# clone-deposes-the-primary: an old image of a machine took the live primary's name

**Open for a standby's name, and in the last two heartbeats of a ttl,** as the last paragraph says. `TestACopyTakesNoNameFromANodeThatIsBrieflySilentAndHoldsNothing` in `verify/sim/world` is expected to fail.

**Fixed.** Found by a model that tried other systems' reports on f716d47a.

A copy of the primary's machine booted, with its name and certificate, and registered. The primary, at position 1000, was superseded. After 9.6 s without a holder the standby at 900 led, or with no standby the copy at 5.
The guarantees called such copies harmless.

**Cause.** A registration was judged by its date alone. Nothing asked whether the name's process was still heard from.

**Fix.** The leader keeps the registration out of the log while the old process counts as live (`lease/contest.go`). No entry has changed, so it works at version 9.

| question | choice | why |
|---|---|---|
| Refuse, or keep the call open? | Keep it for up to 1.3 s, and then refuse it as `OVERLOADED` | With the default heartbeat, a restart then needs no retry, and registers within a tick of the name being free. Python would pause for a whole interval after a refusal, and a shell script may not retry at all |
| A whole fleet restarts | Only 4,096 calls are kept. The rest get a hint that ends when their names are free | 20,000 would take 80,000 of the 131,072 places for open calls, which stands and grants need |
| When is the refusal final? | When a heartbeat comes over 500 ms after the registration first did | A dead process's last heartbeat may still be with a relay. A renewal by name does not count if the node has promised heartbeats, since a watchdog sends those for a `hold` that has died |
| What is a handover? | The node has no lease and no candidacy, and has not been heard since | The Go client of f716d47a closes without deregistering. A node that has nothing and goes on heartbeating keeps its name |
| A standby restarts during a failover | The waiting registration counts as a sign of life for the name | Otherwise the standby seems dead for the moment before it registers, and the laggard is chosen. The planted bug `waiting-name-counts-as-dead` shows that. The choice of a holder needed no change |
| An election | The wait begins again, less the silence that the last leader has told of | The new leader counts the old leases afresh too |

**A wrong guess.** At first a process counted as live from its registration. That needed a further rule for two registrations in one batch, and it turned the load of some twenty stories, which register one name over and over, into calls that never reached the log.
They still passed. A process that has never been heard has nothing to lose, so it now keeps no name.

**Cost.** Seconds from the start of the next process to its grant, on a busy machine, with four restarts in a row. The later ones include the pause after a repeated failure.

| the old process | f716d47a | now |
|---|---|---|
| `hold`, SIGTERM | 0.6, 1.2, 0.8, 0.6 | 0.6, 1.2, 0.5, 0.6 |
| `hold` of one shard, SIGKILL | 0.6, 1.1, 1.2, 1.7 | 0.6, 0.8, 1.2, 1.7 |
| `hold` of two shards, SIGKILL, at first | 1.0, 1.4, 1.9, 2.5 | 1.3, 1.9, 2.1, 2.4 |
| the same, once its watchdog deregisters with the last lease; a quieter machine | 0.3, 0.7, 1.2, 2.4 | 0.3, 0.7, 1.2, 2.4 |
| Python, ttl 3 s, SIGKILL | 3.6, 3.8, 5.7, 4.3 | 3.1, 3.8, 5.3, 4.6 |

In the simulator, 100 nodes with positions and leases of 3 s restarted together, at once or after 0.5 or 2 s. These are the seconds from their end until every shard was led.

| how they ended | without the rule | with it |
|---|---|---|
| crashed | 3.04, 3.04, 3.04 | the same |
| closed | 0.38, 0.88, 2.38 | the same |
| crashed, and the leader is lost 0.2 s after they start | 3.17, 3.67, 3.40 | 3.47, 3.97, 3.40 |

So a restart is later in two cases, by at most two heartbeats. An election during the wait starts the old leases' count again, as it does after any crash. And a process that had no lease, and whose end nobody reports, is waited out
although a shard may be vacant: a standby that crashes, or a Go node that closes and never stood.

**What the simulator found.** Its specification now says that no holder is superseded within two heartbeats of one that was answered. Seed 153 released its last lease, asked for another, and lost its name in between. A node that asks for a lease
now counts as staying. The promise covers only leases from before the registration was sent, since a node with nothing may be leaving.

**What was left.** A copy that kept trying took the name when the original missed two heartbeats, however long its ttl. That looked exactly like a restart, until the lock below.

**Tests.** `names_test.go` in `verify/sim/world`, and three planted bugs.

**Two holes that the simulator found later.** In seed 614 a registration was stranded in a deposed leader's log, and came back after the next leader had renewed for the old process. A holder's name is now taken only once a warning of it is committed, as its leases are.
In seed 8515 a new leader inherited a silence that its predecessor had just heard end. A holder now keeps its name for two heartbeats from each election, unless it was suspected before.

## Telling a copy from a restart

A model tester listed the remainder as open in 699a9561. A process locks its node's name in its kernel, as an abstract socket, and registers with a digest of its boot and its network namespace (`process/namelock`).
The same digest shows that the last process has ended. Another one may be a copy, and waits until two heartbeats before the holder's leases run out. It needs version 11.

| option | verdict |
|---|---|
| Every registration waits out the leases | A restarted fleet could not stand while its old leases ran down, and scripts that register again would be refused for a ttl |
| Compare addresses | They are optional, and a copy has its original's settings |
| Compare boot ids alone | Containers share one |
| Wait until the leases have ended | A holder that has rebooted would stand just too late, and a standby that is behind would win |

**Cost.** A holder that comes back in another container, or after a quick reboot, joins up to a ttl later. Its shards are led no later, since its old leases must run out anyway. Each node keeps one more file open.

**What is left.** A copy still takes the name in the last two heartbeats of the ttl, where a holder with a margin of a second has stopped. A standby's name, and that of a node which gives no lock, goes after two heartbeats.

**Tests.** `copies_test.go` in `verify/sim/world`, `TestASecondProcessWaitsOutASilentHolderWhoseLockItLacks` in `client`, and a planted bug. In two older tests of `client`, the second process gives no lock, so that it supersedes a silent holder as before.
So does the clone in `TestAClonesDeathSaysNothingOfItsOriginal`. The Python node that is frozen and superseded after a swap of all servers has a ttl of 6 s in place of 60.
