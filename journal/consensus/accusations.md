# When to accuse, and when to be more patient

**A leader is judged by the age of its oldest work. The accused sits out a moment. A limit doubles only for accusations of its own kind, and only beyond as many as ill servers could explain.**
This amends [slow-servers.md](slow-servers.md). The searches below were made on [the unreleased branch](../code/unreleased-work.md), and how the limits come down [has changed since](../bugs/patience-outlasts-its-cause.md).

## The problem

`tenure-lab hostile` failed 8 of 100,000 clusters, and the audit's seed 10103 kept a sick leader for 2.1 to 2.9 s. We traced all of them.

| seeds | what happened |
|---|---|
| 109020, 166342, 161474 | Ill servers took turns. A server is electable once a majority has left the leader. An ill one with the longest log needs only the first majority to do so, and a sound one needs every sound server. So the ill one won the race each time, though it was last in turn. This was a hole in the argument that an election ends |
| 104528, 128278, 105620 | Each follower counted idleness from the last progress that it had itself seen. They accused up to a whole limit apart, and a leader that limped was given up to twice the limit |
| 153233, 109020 | The second accusation doubled the limit, so the third ill server of a large cluster was given a second |
| 161938 | A server whose store had hung for 7 s was elected, and given the whole limit again |
| the audit | Throttling made the leader seem silent. That doubled the limit on idleness too |

## The rules

- **Idleness is the age that the leader reports.** All hear the same figure, and accuse together. A candidate's time starts again once, when it has gathered its pre-votes.
- **The bench.** For a fifth of our patience after an accusation, we back nobody whom we have accused. That grows with the doublings, so it comes to exceed the lag of the slowest sound server.
- **A minority's worth of accusations is free**, and each one after that doubles. It is one for three servers, and three for seven.
- **Silence and idleness double apart.** The limit on silence follows both.
- **A leader counts once in its term.** This replaces the withdrawal of an accusation, and the exception to that for a slow rival.

## The options

A search of 100,000 takes over two hours of one core. So we kept the 400 to 700 seeds that had come closest to a limit, and ran those for each idea. A seed is the same cluster whatever the code.

| idea | failures | why it was not kept |
|---|--:|---|
| the old rules | 10 of 403 | |
| halve the limits after half a second of calm | 134 of 903 | A disk that is slow now and then deposes its leader over and over |
| no bench | 3 of 403 | Two of those were ill servers that took turns |
| the limit on silence does not follow the other | 1 of 403 | A sound candidate kept losing sight of its throttled voter for an instant, and the ill server took each chance, for 72 s |
| after the free ones, double at every second accusation | 1 of 705 | It used most of the allowed terms in 36 clusters, against 11 to 17 |
| after a doubling, allow for the slowest disk and not the quickest majority's | 2 of 403 | It used the fewest terms, but gives an ill leader as long as it likes |
| a calm stretch of two times the patience; of four | 2; 1 of 705 | With four, a run of failed hand-overs doubled the limits without end |
| **all the rules above, and a stretch of three** | 0 of 705 | |

Those seeds chose the rules, so they prove little. The whole search from seed 100,001 then failed none of 100,000, and only eight of those had been among them. The audit's seed passed in its one run.

## Wrong guesses

- **That doubled patience only had to end sooner.** It is needed for as long as the slowness may come back. It had been learnt from the wrong evidence.
- **That the allowance for disks was too generous.** Seed 161938 passed with a smaller one, by luck. The fault was to forget how long the new leader had been stuck already.

## What is left

Three ill leaders in a row take 1.6 to 1.9 s, and a joint configuration can have four. A server that is the only one electable and keeps restarting still uses a term each time.

## One reboot taken for flapping

In one hostile cluster of 13,750, a message from before a server's reboot arrived after one from since. Its peer counted two lapses and ranked it second, while it ranked itself first. Each waited half a second for the other, and the sick leader then had another turn. Writes waited over 2 s.
A return to the process that was heard just before now counts for nothing (`TestOneRebootIsNotTakenForFlapping`). Merging all lapses within one timeout mended the seed too, but also excused a server that really drops out twice so quickly.
