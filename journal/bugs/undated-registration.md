# undated-registration: a delayed registration with no `if_none_since` supersedes the live process

**Fixed,** by a change to the interface: a registration with no date can create a name, and never supersedes. Found by a reviewer of `e249da6`, as a part of late-registration.

**How it shows.** A process sends `node/register` with a name alone, and gives up or dies. Its successor registers. The first request arrives, and the successor is told `STALE_INCARNATION` and must stop. Its leases run out
as usual, so there is never a second holder. It is what [late-registration](late-registration.md) left.

**The first fix.** A `Conn` dated moves and drains, and sent a registration as it was. It now reads the revision first. It does not ask again after `TOO_OLD`, as it does for the others, since that may be about
the request's id. `TestAConnDatesARegistration` shows it, and the planted bug is `conn-registers-undated`. It costs a read of the status. A caller who repeats the call for itself gets a new date each time, so
its id is recognized for 16 registrations and not 1,040, unless it gives its own date.

**Why no fix keeps the interface.** Take two runs. In one, A sends, dies, B registers, and A's request arrives. In the other, B registers, and then A starts and sends. The servers receive the same bytes at the same times. In the
second they must answer A with an incarnation, and B must be stale from then on: a name alone is a whole request, and a registration supersedes the one before. So they do the same in the first. Only a further
word from A could tell the runs apart, and each way of asking for one breaks a caller that works today.

| option | why not |
|---|---|
| require the date | every script that registers with a name alone is refused |
| refuse while the present incarnation is heard | a process could no longer take over from one that hangs but still sends heartbeats, and a quick restart would be refused |
| supersede only when the new incarnation is first used, which a dead sender never does | a caller that has been answered counts on the old process being unable to write, and it still could |
| redirect to an address that carries the date | 307 means `NOT_LEADER`. A script that goes by its `leader` would loop, and gRPC has no redirects |
| order the two by when their connections were accepted, or by the kernel's time of arrival | the delay may be in the network or a proxy, before either is known |
| let the displaced process take its name back while the new incarnation is unused | it cannot be told from a process that was rightly superseded, whose successor has been answered and is still starting |
| drop it if the connection has closed | the request may arrive before the close does, and a lost machine or a proxy closes nothing |

**The cure** gives up that a name alone always registers. For a name that the cluster has, an undated request is `TOO_OLD`, and the refusal has the revision to ask again with. That is the further word
which tells the two runs apart: a dead sender never asks again. The table's first option refused every script. This one refuses only a script that registers a name a second time, and tells it what to send.
It holds from rules 3, so an older log replays as it was applied.

**Forgotten names.** The first draft read a missing date as zero everywhere. But the cluster keeps one revision for all the nodes that it has forgotten, so after the first eviction no undated request could have created
any name, ever. A forgotten name has no process to supersede, so an undated request creates it again. A copy with a request id is still recognized by its hash. A delayed request without one may create an incarnation that nobody uses,
which the next process supersedes.

**The tests** are `TestADelayedRegistrationWithNoDateSupersedesNobody` and `TestARegistrationWithNoDateIsReplayedAsItWasApplied`. The simulator's callers send undated registrations, and its specification has the rule.
The planted bug is `undated-registration-supersedes`. Tests that registered a name twice in order to supersede it, or to fill the log, now give a date.

**Some were missed at first,** and went on passing with less to do. A count of refused registrations, by test, found them: 6,969 in `TestAWriteOnSlowDisksSucceedsByRetryingAndTakesEffectOnce`, 4,946 in
`TestANewNodeIsServedHoweverSlowTheDisks`, 3,240 in the replica's scripts, 76 in `TestACallIsAnsweredInTimeBesideAVoterThatFreezes`, and the second incarnation of `TestOneNodeHasOnlyItsShareOfTheTable`. A call can be counted twice.
Their load never reached a disk. They now give the greatest date, which does what no date did. So do half of the simulator's registrations, and its undated ones come on top.

**A date in the future** stopped no late copy, and its id was not kept either, so one registration took effect twice in the simulator. Its id is now kept like an undated one's.
