# The simulator

**The problem.** The failures that matter need several things to go wrong within one round trip of a reshape's
step. Real processes meet a few dozen reshapes an hour. The deciding code has no clock, socket or file, so it can be
run under a seed instead. `docs/evidence/testing.md` says what that covers; `bugs.md` tells what it found.

**Speed.** The target was 100 ms of CPU a seed. The first version took 48 ms, and 20,000 seeds now take 876 s of CPU
(44 ms each, for 6.6 simulated seconds and 1.4 completed reshapes). So it was never profiled. Ticks and timeouts are
the product's own; only the ttl is at its shortest, and the fleet small.

**The library's election timeouts** come from a source that no seed reaches. The replica never ticks a follower and
times elections itself, so nothing had to be forked or patched. A test runs seeds twice and compares every envelope.

**Check early.** An entry counts as committed when any server first applies it, which is before any caller can hear.
Likewise the lease check is not "two nodes act at once" but "a node acts on a token that the log has ended", which
needs no second node to be waiting. Old servers are switched off when the log says done, before an operator could know.

**Swarm, and aim.** Each seed uses a few kinds of fault. A newcomer must keep up for 2 s, so a cluster under every
fault at once would seldom get as far as the joint phase; and the phases after that last milliseconds. So faults are
also aimed at the instant a phase begins. In 20,000 seeds every one of 26 faults met every one of 9 phases, the
rarest pair 8 times.

## What the planted bugs taught

The first search found 20 of 22 within 1,848 seeds, where a real bug stopped it. The other two needed more.

- *A holder counting from receipt* needs an answer that is late and then no more renewals. Slow links and cuts were
  drawn apart, and had not coincided. One fault now does both.
- *No commit hints* needs two leaders in a row, each heard by only some servers. Three changes together found it: a
  power cut in mid-broadcast, aiming at elections as well as phases, and switching off the servers that healing does
  not need. Leaving those as they were had been a wrong guess: most were healthy, and rescued the rest. After the rule for restarts had changed, some
  20,000 seeds did not find it. Every tenth seed now plays those two leaders on purpose (`unheard.go`), and 35 of 1,500 such runs do.

A later bug, *an accept counted from its last copy*, went unfound in 4,000 seeds. It needs a lost answer, a repeat that
the same leader answers, and then no renewal at all. One fault now waits for a grant and does just that: 9 of 4,000 seeds
find the bug, the first at 516.

The first seed that finds each, on commit cebfac2:

| bug | seed | | bug | seed |
|---|--:|---|---|--:|
| one majority while joint | 2 | | acknowledged before sync | 1 |
| no last barrier | 18 | | campaign before sync | 597 |
| no commit hints | 7,880 | | second change accepted (2 layers) | 1 |
| commit index not stored (2 layers) | 15 | | no witnesses (2 layers) | 142 |
| early vote | 1 | | proving applies nothing | 64 |
| renewal without a round | 1,932 | | read without a round | 63 |
| new leader does not wait | 1 | | read before stored | 243 |
| counting from receipt | 526 | | no drift allowance | 448 |
| expiry from a deposed leader | 17 | | renewal overtakes an expiry | 1,474 |
| wiped under its old id (2 layers) | 5 | | renewal under a mark | 2 |
| stale token passes | 1 | | released token used again | 178 |
| retry applied twice | 55 | | | |

The unstored commit index and the wiped server are first seen as a cluster that does not serve, not as two leaders.
The numbers move with any change to the code: commit hints took 1,611 seeds on an earlier commit.

## What it missed

A scripted story, not the search, found that a power cut just after a swap left the new servers proving for ever. The
simulated identity file was saved as fast as the log, so it was hardly ever behind. It is now slower, and some runs cut
all power before healing; that bug is found at seed 64.

As a test of blind spots, the 42 bugs that were planted for the stories were given 1,500 seeds each. The search found
15. Many of the rest break no promise that it checks (they cost time or memory, or need a hostile caller), or are
covered by another guard. But a relayed call served twice, a refused call proposed later, and a restart that does not
wait for witnesses are wrong, and were not found in that many. The stories are not redundant.

## Checks that were wrong

- A dead leader's heartbeats, up to 3 s late, kept arriving after the network was called healed, and put off the
  election. No follower can tell that from a slow link. Healing now drops envelopes that were drawn to be late.
- A learner that gave up its id was flagged, when it had heard of a cancel just after the next change named it. The
  leader replaces it, and it has no vote. The check now excuses a learner that an earlier change let go, and no other.
- A relayed acquire won a lease and its reply was lost. The lease ended, the node won the shard again, and after an election the relay's second copy was answered with the new
  token, as `lease.proto` allows. The record had one attempt, so the judge found nobody who had asked for the first lease (seed 1201759, by a tester who had not written the code). Such a call is now
  recorded as having had a later attempt, but only if its node was granted the shard under a lower token while it was open. A first patch put every relayed acquire in doubt. That would have hidden
  a late copy that wins a *second* lease, as `TestTheJudgeSeesALeaseThatNoRecordedAcquireHasWon` shows.
