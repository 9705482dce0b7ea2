# Tokens are not counted from clocks

**A token stays the revision of its grant, and wall clocks matter only at a restore or an accepted loss.** To count from clocks would keep tokens rising when disks are put back unseen, but a wrong clock on any ordinary day would then spoil every later restore.

## The problem

After [a loss that no server can detect](assumptions.md#lost-history-goes-unseen), tokens are issued again, so storage that checks them cannot tell the two holders apart. The proposal was that each batch raises the revision
to a wall clock in microseconds, taken from the majority that confirms it. We would build it only if wrong clocks could neither lose nor stop anything.

## The model

`verify/models/clocks_test.go` searches three clocks, each right, far behind or far ahead, over four grants. One copy of the state serves as a backup and as a snapshot. Every clock is right at a restore, as the manual requires.

| the revision is at least | wrong clocks | disks are put back unseen | a restore |
|---|---|---|---|
| nothing, as today | any | a token repeats | is sound |
| the highest clock | none | tokens rise | is sound |
| the highest clock | one | not searched | **lowers tokens, or is refused** |
| the median clock | one | tokens rise | is sound |
| the median clock | two | not searched | **lowers tokens, or is refused** |

The largest search had 2,289 states. These are the shortest counterexamples for the median. For the highest clock, leave out B.

- **A loss.** A is far ahead; B is far ahead; a grant; A is set right; B is set right; a restore, and a grant. The backup is from before the leap, so nothing warns, and every new token is below the old ones.
  Storage then refuses each new holder, and accepts a deposed one.
- **A stop.** The same, but the backup is taken after the leap. It is refused until the true time has caught up. `accept-loss` is refused alike, and grants are stopped while it waits.

## The choice

We had expected the stop, and thought that an alarm and an override would cover it. We had not expected the loss, which no check at the restore can see.

The median survives one wrong clock, but servers share a time source, so two are wrong about as often as one. The rule would trade the assumption that most disks are not put back for the assumption that most clocks are never ahead.
It would also bring back no lost write, and end no second holder. A limit on each leap would not help, since a power cut is a leap of any length.
