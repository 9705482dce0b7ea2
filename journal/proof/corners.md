# States that random faults seldom reach

**One seed in ten now also goes straight to one of ten such states, and a hunt for a planted bug first tries the knobs that last found it.** No run that a seed had before has changed. All figures are from a shared machine.

## The problem

The release check requires the simulator to find each of 108 planted bugs within 30,000 seeds. After the redesign 14 were left when a hunt was stopped. A miss costs about 20,000 s of CPU, or ten minutes of 32 cores,
and any change to the core draws every seed again. So the check had no length that one could plan for, and the search was nearly blind to several rules of safety.

## The options

| option | |
|---|---|
| leave those bugs to their scripted tests | not done. It would no longer show that the simulator's own checks notice the harm, and five of them named no test |
| draw the faults that they need more often | not built. It would change every seed's run, at the cost of whatever those now find |
| play a lucky seed's knobs again with other dice | **built,** as `sim.Kin`. It was not enough by itself: see the third column |
| add short runs that go straight to each state | **built,** as `corners.go`. Nine cost 20 to 70 ms and one 600, which adds about 1.5% to a search |

| planted bug | runs that found it, in the likeliest variants | with a lucky seed's knobs | in its corner |
|---|--:|--:|--:|
| `renewal-overtakes-expiry` | 1 of 442 | 0 of 60 | 16 of 40 |
| `renewal-by-name-overtakes-expiry` | 0 of 446 | | 24 of 40 |
| `keyspace-kept-alive-while-lapsing` | 2 of 254 | 3 of 101 | 40 of 40 |
| `suspicion-covers-one-lease` | 1 of 352 | 2 of 60 | 21 of 40 |
| `orphan-kept-for-ever` | 0 of 386 | | 40 of 40 |
| `early-vote` | 0 of 1,094 | | 33 of 40 |
| `newcomer-lags-by-its-own-disk` | 1 of 198 | 0 of 60 | 30 of 40 |
| `repair-never-lets-go` | 0 of 1,357 | | 40 of 40 |
| `hand-over-awaits-a-seat` | 0 of 481 | | 40 of 40 |
| `verifying-applies-nothing` | 4 of about 770 | 3 of 227 | 40 of 40 |
| `tail-proves-no-commit` | 1 of 392 | 0 of 60 | 40 of 40 |
| `longer-log-not-awaited` | 0 of 402 | | 44 of 400 |
| `late-tick-puts-off` | 1 of 77 | 3 of 11 | none is needed |
| `original-returns` | 1 of 29 | 3 of 37 | none is needed |

With no bug planted, each of the nine short corners kept every promise in 1,000 runs, and the long one in 30.

## Wrong guesses

- **That the knobs make a seed lucky.** They raise the chance two to twenty times for some bugs, and not visibly for others. The rest is timing.
- **That a silent node's renewal could overtake its expiry.** A suspect's calls wait for the log anyway, which hid both bugs in 40 runs of 40. The node has to be heard all along, and leave out one lease.
- **That a slower newcomer shows its bug sooner.** With syncs of up to 2.5 s the run ended during its probation.

## What the release check now costs

Each part was run by itself, the first five on four to eight busy cores.

| part | CPU, s |
|---|--:|
| 111 hunts by search, after some twenty changes to the core | 2,650 |
| 406 hunts by simulated tests | 3,460 |
| 161 hunts by timed tests | 1,690 |
| power cuts, and their four hunts | 700 |
| the packages | 910 |
| 15,000 more seeds, going by those of CI | 7,500 |

That is nine minutes of 32 cores, after eleven for the two workloads.
