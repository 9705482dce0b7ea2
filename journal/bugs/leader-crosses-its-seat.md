# leader-crosses-its-seat: a new leader opened a census, and three sound voters of five lost their seats

**Fixed.** Found by the simulator, in one of 10,000 seeds.

**How it showed.** One voter of five was dead, and another had rebooted. The other three elected a leader, which proposed a SEAT and left office in the same instant. All then waited for the dead voter.

**Cause.** The election had taken 190 ms, so the leader had begun to want a census, and was waiting for its turn. The SEAT made its log the longest, which gave it the first turn, and the census was weighed before the election was told of the office.
A follower opened one 2 ms later, without that SEAT in its basis. Two censuses with different bases do not merge, and each had ended too few seated runs to close.

**Fix.** There are two parts.

- The wait for a census begins again, once, when a leader is elected. This alone mended the seed. The story is `elected_leader_gets_its_time`, and the planted bug is `elected-leader-gets-no-time`.
- A leader ceases to want a census as soon as it is in office. The story is `leader_in_office_opens_no_census`, and the planted bug is `new-leader-opens-a-census`.

**Wrong guess.** That the second part would be enough. The follower's census then closed, but the SEAT had crossed it, and the servers that held that entry counted nobody.

**Cost.** Beside a sick leader that has just been elected, a census comes later by up to one such wait, which is 100 to 200 ms on ordinary disks.

**What is left.** A first commit that takes as long as the whole wait can still meet a census. That was a wait for an operator, until runs had [heirs](census-crosses-a-seat.md).

## A leader that had just woken

Another seed ended in the same wait. A leader of five had been frozen for 1.5 s, and its return made a census possible. A server ignores a census for its first 100 ms after a freeze, since that may be an old one.
But it went by the same gossip for seats, and proposed one for a run that had answered. When it answered too, its SEAT had crossed the census.

While it thaws, it now seats no server whose gossip has a census that asks it. The story is `thawing_leader_seats_no_answerer`, and the planted bug is `thawing-leader-crosses-a-census`.

## An answer that came after the SEAT

A third seed had no leader although a second census would have closed. A frozen leader woke, and answered a census whose SEAT had just been written without it. The new leader died before the frozen one had heard from it.
The two that held that entry wanted another census, but took the first to have asked everybody. The woken one wanted none: it counted itself by the first, and its abandoned log was as long as what they had applied.

A server now compares terms too when it asks whether another has applied what it lacks. And a census whose SEAT has left out a run that answered may be repeated. Only when a census is opened has changed, and not when one closes.
The stories are `answer_after_the_seat` and `seat_leaves_out_an_answer`, one for each half, with the planted bugs `long-log-wants-no-census` and `left-out-answer-is-final`.
Both need the old leader's log to have grown. Otherwise it is sent the SEAT, and opens the next census itself.

## Two servers with the same turn

In a fourth seed all three voters had rebooted, and the last could not hear the first, which was still being verified. So the other two each counted one server ahead of itself. They opened rival censuses at the same instant, again and again,
since their turns doubled alike. After a failed attempt each server now has its own moment within a turn. That costs a repeated census up to one turn more. The story is `rival_censuses`, and the planted bug is `rival-censuses-keep-colliding`.

## A census that was over elsewhere

In a fifth seed a voter had been frozen through a census and its SEAT. Just after its thaw it heard of that census from a server whose disk had stalled, answered, and lost its seat. Two others were dead, so all waited.
A seated run now keeps quiet while it is in touch with a run that answered and no longer passes the census on. Not to answer is always safe, and it answers as before if that server goes away.
We did not build a check of terms instead, since two servers could then decline for ever on each other's word. The test is `TestACensusThatIsOverElsewhereCostsNoSeat`.

That rule at first took an answerer whose process had restarted for one that had applied the SEAT, since neither passes a census on. If it could not hear the other answerers, four servers of five had no leader until it could.
So it must also have applied more than the log with which it answered. The story is `restarted_answerer_ends_no_census`.

The rule helps only a voter that hears first from a server that has applied the SEAT. Without the line that sees to that in `finished_census_costs_no_seat`, the voter answers and loses its seat, and three of five still had no leader after 60 s. That was so before the rule too.

## A server that could not win

In a sixth seed, under `--restart majority`, two of three servers could not hear each other. The third would vote only for the longer log. Each time that one's census closed, the other opened its own within 2 ms, and so ended the third's run.
A server whose census has closed now waits one turn before the next, if a server in touch refuses it a vote. The test is `TestAServerThatCannotWinLeavesARivalsCensusItsTime`.

Three wider rules mended the seed too: a turn after any closed census, a turn beside any rival's, and no wish for a turn after an answer. Each failed `abandoned_tail_outside_the_census`, in which the sound server wins only by asking again at once.
Rivals are thus still settled by a race, unless one is refused.

That turn at first had two faults. A learner's refusal counted too, and delayed the sound server (`hung_learner_delays_no_census`). And the turn never grew, so where an election took longer, as with a round trip of 80 ms or syncs of 100 ms,
rivals undid each other in step (`loser_waits_longer_on_a_slow_network`). Now only a voter's refusal counts, and the turn doubles with each census that closes in vain.
Of 232 simulated situations that were built to be hard, 34 had no leader within 2 s without the turn, 46 with its first form, 31 once only voters counted, and 25 with the doubling too.
