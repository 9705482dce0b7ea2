# Runs go in the log

## The problem

Up to `6f57596e`, each server noted in gossip the run in which it had last heard each other. That was a second membership protocol beside Raft's, and safety rested on it.
Four ways to lose a confirmed write were shown on real processes, each with only a minority of bad disks.

| bug | how |
|---|---|
| [lost-voter-notes-nothing](../bugs/lost-voter-notes-nothing.md) | a census excused a lost voter, so one server alone noted a snapshot. The two first disks then bore each other out, and a token fell from 6 to 4 |
| old-answer-closes-a-census | a recovering server closed its census with an answer from before its own snapshot had run |
| old-note-is-spared | a rolled-back server kept its old note of a server that it had merely heard |
| noter-forgets-the-snapshot | a noter was rolled back or wiped, and the running original cleared the doubt about itself |

[original-returns](../bugs/original-returns.md) and [down-during-a-reshape](../bugs/down-during-a-reshape.md) were open for the same reason. A patch of five lines cured the second and third. It was not landed, since the
code that it patched was deleted the same hour. The stories are in `migration_is_undone`.

## The choice

[The design](../../docs/design/restarts.md) has the rule. `runs.go`, `handover.go`, `recovery.go`, `holding.go` and `binding.go` are gone, with the outsiders and repeated questions of the old census,
the witness's notes, and the disk's hundred runs. [The model](restarts-model.md) checks it. These were the choices on the way; they were settled by reasoning or by the model, and not by building both.

**The run as Raft's id, or as a filter in front of the library.** As an id, a seat changes by two configuration changes. Those panic the library while it is joint, and a census has to build a new `RawNode`.
As a filter, the library goes on counting servers, and a message that names the wrong run is dropped. To drop a message is always safe, so with honest disks no mistake about seats can lose anything.
That also makes accepted risk harmless when the operator is right. The filter has two costs. The library's stored vote names a server, so a vote carries the voter's log end, and the candidate checks it.
And the leader's progress for a server must be reset when its seat changes, by taking it out and putting it back at a moment when nothing is uncommitted.

**Vacate and then fill, or one entry.** Swapping a run in one step loses writes if a server counts the old run until it has applied the entry. If it counts neither while the entry is in its log, its majorities are
majorities both before and after. That halves the window in which a reboot costs a failure's worth of tolerance.

**A unanimous election in place of a census.** Every voter would store the vote and the seats, and no run would have to end. It was dropped because each server's disk would be needed: one hung log,
or one laggard that needs a snapshot, would hold up a cluster that serves today.

**A census with an author, or with none.** An author that dies leaves the runs that answered it with no seats. Here the answers are gossiped, and each server closes the census for itself, so the election is an ordinary one.

**Everybody, or also a majority of seated runs.** With everybody alone, five servers with one dead, one hung and one rebooted would wait, and they served before. A seated majority's answers are as good as their votes.
This also means that a server which reboots, asks and dies cannot stop a healthy majority: their own answers close it.

**How a census ends.** The first draft ended it at a `SEAT` of a term after all the answers' terms. A run can answer long after the others, with a later term, and would then have brought old seats back into force.
The second draft fixed that term in the question. The model lost a write under it in 11 steps: a leader whose *copy* had been asked went on, seated a run that had just answered, and confirmed a write with it before the last voter answered.
A `SEAT` that came as a tail after the census had closed gave two leaders in one term. So the question now names the opener's last `SEAT`, applied and logged, and a census overrules no other.
The model then lost a write once more, where a server that lacked the logged one excused a vacant seat which it fills.
A server that was asked and has not answered is seated with no run, and not with the one that was asked.

**Lost voters.** Excusing none makes any power cut during a repair wait. So the leader vacates a lost voter's seat before it begins the repair, and a census does not ask a vacant seat. The original then counts for nothing.
Data that was set aside as damaged or old still excuses its server. A copy no longer does.

**Seats as evidence.** If a missing `SEAT` counted like a missing write, every original that returned would be set aside, and would download the whole state. It only marks the disk as old, and a census needs a majority that are not.

## Wrong guesses

- **Rival censuses would sort themselves out.** Two servers opened the same one in the same millisecond, and did not merge the answers, since each knew its own census only by its own answer. Each then saw runs that it had not asked, and opened another,
  every millisecond, for ever. 97 of 1,500 seeds had no service within 2 s. Equal questions now merge, and a server waits a turn before it asks again.
  Two servers that had just been removed then did the same in step with each other, in one seed of 3,700, since both had the first turn. Only voters now ask.
- **Only a server that has applied the newest configuration should ask.** After a power cut all of them can have heard of a configuration, and have it in their logs, with none knowing that it is committed. That was 17 of those 97.
- **A census is so cheap that any failed election may open one.** A server that rebooted every half second then ended each election among disks of 0.9 s: 13 terms in 7 s, and 34 in another cluster. A reboot beside one slow follower deposed the leader every time,
  since the unseated server's quick disk counted in the leader's allowance. Each server now gives the seated runs eight of their syncs, and only seated disks count as quick.
- **Each new candidate deserves that time afresh.** Three sick servers of seven then took turns for 2.1 s, in 3 of 532 hostile clusters. The time now runs until a leader is in office, and the worst of 83 such clusters took 0.98 s.
- **One `SEAT` in every five commits does no harm.** With syncs of 1.5 s and a server that rebooted every 1.2 s, some writes were late behind each of 65, and the cluster never had a calm stretch. A run that follows a short one must now last
  for 1, 3, 7 and up to 31 commits before it is seated.
- **To answer can do no harm.** A frozen server woke to the question of a census that was over, and gave up a seat that was needed. It then counted itself by that census, and so wanted no other. A seated run now answers only a server that hears it,
  and a server believes one that has applied more than its whole log. Three of 10,000 seeds then still waited: the question had been sent just before the freeze, a learner's return had a census repeated after a voter had died,
  or a voter was too far behind to see that one was wanted.
- **A committed `SEAT` is known to be so.** The commit index is stored only with entries. In an idle cluster two followers that restarted without their leader counted neither run. An empty entry now follows each.
- **A witnessed majority may take part on each other's word.** Two servers that move together and move back are such a majority. They now give the rest 250 ms to speak, which a restart beside a dead server pays.

## What it costs

- A reboot writes two entries, and proposals wait for the commit of the first.
- A reboot beside a voter that has returned as a *copy* of its directory waits, unless a leader saw that copy first. It served before.
- A rebooted server was vouched for by a round of ReadIndex, and now needs a commit. Beside a hung disk or a sick leader that takes a census, and up to a second. A further loss in that second waits.
- The first start from format 7 needs every voter.

It no longer waits for a server that has just been removed, or after a restart during a reshape.

`main-job.yaml` was run three times each, in turn, on 32 cores: `6f57596e`, and `b335ef5e`, which also has stamps, prefixes and the watchers' budget. All six passed, with no lease lost. The worst run of each met contention on the host.

| | `6f57596e` | `b335ef5e` |
|---|---|---|
| servers' cores | 4.96, 4.61, 4.43 | 4.87, 4.55, 5.43 |
| renewals' p99, ms | 31, 18, 14 | 24, 18, 62 |
| longest wait, ms | 560, 551, 557 | 571, 560, 557 |
