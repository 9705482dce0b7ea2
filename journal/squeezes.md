# Simulating servers that are short of CPU

## The problem

On 254aa6c real servers that lost most of their CPU for 15 s lost tens of thousands of healthy leases, and some stayed collapsed after the CPU came back. The simulator had
passed 100,000 seeds on that code. It could not have seen the fault: its servers did any amount of work in no time, and it had two to four nodes. Its "throttled" servers were
frozen in slices, and did all that had gathered in the first instant of the next. A real run shows the fault, but takes over a minute of a large machine, and does not replay.

## The options

| | | |
|---|---|---|
| a queueing model beside the code | quick | It would test our idea of the design. The loop that sustained the collapse ran through the real relay, routing and retries, and nobody had thought of it. Not built |
| limited CPU in every seed of the ordinary search | one search | A few nodes cannot overload anything, and its limits of 2 s would have had to be loosened for all. Not built |
| the whole fleet of 4,000 | nothing to scale | The time goes with the number of calls, so a seed would take minutes. `--nodes` allows it |
| **a hundred nodes that each cost forty times as much** | about 3 s a seed | chosen |

The price of scaling is that every count which a server keeps for the whole fleet must be divided too, and that one node's burst weighs as much as forty nodes' together. The second errs
on the harsh side.

A server's threads share its cores evenly, as under a scheduler. One queue for all of its work would have been simpler, but it would have decided the very thing in question, which is
what waits behind what.

## Does it show the real fault?

The costs were set once, from a profile in which sessions take 40 to 45% of the CPU and Pebble 20%, and were not tuned afterwards. The first run collapsed. These are `squeeze.yaml`
on the flow control of 254aa6c, with the simulated counts scaled up:

| | real, on one machine | simulated, 100 nodes | simulated, 500 nodes |
|---|---|---|---|
| leases lost or lapsed, by name | 22,139 to 79,591 | 128,280 | 135,760 |
| the same, by heartbeats | none, but writes waited too long | none, but writes waited 10 s | not run |
| renewals and heartbeats that succeed in a second of the squeeze, by name, of 48,000 | | 680 to 13,880 | 984 to 9,344 |
| most messages from nodes in a second, of 70,000 in calm | | 290,800 | 303,992 |
| most relayed calls and replies waiting | | 241,040, after growing for all of the squeeze | 353,424 |
| calm, after the CPU returns | | in 5 s | not within 8 s |

A lease can lapse twice, so the counts can exceed the 120,000 shards. The simulator is harsher than the real machine, and five times as many nodes change little. It has the same
mechanism: the relay grows without bound, the leader serves calls that were given up long before, and nodes send more as they are answered less. The worst second for messages is the
one after the CPU returns.

The first hundred seeds on that code:

| rule broken | of 50 by name | of 50 by heartbeats |
|---|---|---|
| the work that waits is bounded | 29 | 2 |
| slowness adds no load | 22 | 4 |
| no healthy lease is lost | 22 | 4 |
| no write waits unseen | 30 | 23 |
| calm returns | 18 | 1 |
| any | 33 | 25 |

## In the lab

A thinned record used to drop the quick successes of requests that may be shed, since they are not timed. So with `--sample` the writes served under overload, the very figure to be
plotted, would have been a small part of the truth. They are now folded like the rest, and still not timed.

With renewals by heartbeats the lab counts one heartbeat in each interval as a renewal of every lease, and all nodes' fall in the same second. Steps of 5 s therefore made a flat line
jump between 1,500 and 4,300 a second in a small trial. Each step is now measured for two whole intervals.
