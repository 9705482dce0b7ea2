# census-waits: a sound majority can wait for an operator

**Open.** Listed by a model that read e5991674, which also showed the second case on real servers as reboot-beside-a-copied-voter. No data is lost. Run `tenure cluster accept-risk` if no disk is old.

A census that came to nothing [no longer costs a seat](census-crosses-a-seat.md). These cases are left.

**A server is lost before another that has rebooted has its seat back.** To those that are left, this is [a reboot beside a dead server](reboot-beside-a-dead-server.md), and the same proof holds.

**A reboot beside a copied voter.** a runs, b has rebooted, and c has come back as a copy of its directory, which it has set aside. No fix is possible. These three see the same if b is a snapshot, and the originals of b and c are
stopped on their first machines, with their witnesses. Started there without a, those two see just what they would if a had died while their processes restarted, and then they must serve. So if a and b served, there could be two clusters.
`TestACopiedVotersOriginalCannotBeToldFromARestart` plays both pairs of runs, finds their disks and witnesses equal, and loses a write by serving. `6f57596e` did serve here, and [lost writes by it](lost-voter-notes-nothing.md).
The only other way out is to have the originals wait, and so every majority whose processes restart together beside a dead server, which is far more common.

**A voter whose seat was vacated returns with its data, beside a dead server.** We tried on paper to count a vacant seat's answer as a seated one, since nothing has been decided with it.
But a could then close a census with c, and b another with an older disk of c, and each would commit without the other. That takes only one bad disk.

**Every server that has answered a census is killed before it has saved that, beside a dead voter.** The witness keeps the run, and the identity the census that began it. An answer must not wait for a disk, so one save's time is left.
Before that save was added, any restart of them all waited (`TestAMajorityServesThoughItsProcessesRestartInACensus`).
An heir can also be left without a seat, by a `SEAT` that follows a census which it was too late to answer.

**With accepted risk, and two servers that cannot hear each other,** censuses can still [pause for long](unnamed-waits.md#a-longer-log-that-had-been-given-up). One [wait of 5 to 8 s](rival-censuses-race.md) is untraced. Neither has a test.

**Test.** `TestAMajorityServesAfterARebootBesideACopiedVoter` in `internal/core/replica`, which is expected to fail.
