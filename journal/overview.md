# Telling an operator what is wrong, without holding up the leader

An operator with one unled shard among 120,000 was told only the number 1. To find it they had to list every lease, and then nothing said why it was
unled. The status page showed no shard or node without a search, and nothing recorded how long a failover had taken, though that is half of what Tenure is for.

All of this is known only to the leader's loop, which also answers every heartbeat. So the question was where each answer should be worked out.

## Lists by node, and of unled shards

| option | cost to the loop | why not |
|---|---|---|
| filter in the command, as `node drain` did | none | it fetches 120 pages to show 30 lines, and the page would have to do the same |
| from memory: a node's `Held`, and the chooser's vacancies | a step for each of the node's leases or each vacancy, for every page | neither is in order of name. A cursor by `ShardID` means nothing to the next leader, so an election would skip shards in silence |
| an index in the store, by holder | two more writes for each grant | every storm would pay for a list that is asked for a few times a week |
| **filter the store's scan, and end a page after 8,192 shards** | none: readers run beside the loop | chosen |

Only the last was built. The price is that a page may be empty and not the last, and that the store does not know that a holder is late. Its shards are counted as unled at once,
and are listed when they have been revoked.

The reason why a shard is unled is in memory, and is a field that `lease/get` fills when asked. `lease list --unled` asks for the first 1,000.

## The overview

The page asks every second, from any number of browsers. Counts by zone could be kept up to date as commands are applied, but that puts a display's bookkeeping
into the functions that grant, and liveness changes with no command at all. So the leader walks its nodes, and keeps the result for half a second. Its cost is then
bounded whoever asks. `go test -bench . ./internal/core/overview`, three runs on two cores of a busy machine:

| | |
|---|--:|
| an overview of 4,000 nodes and 120,000 shards | 0.18 to 0.20 ms |
| an overview of 131,072 nodes, which is the limit | 26 to 35 ms |
| following one shard through a failover | 0.5 to 0.6 µs |

We had guessed 3 to 5 ms at the limit. It is a miss that a fleet 32 times Harrowgate's would feel while a page is open, and the cure would be to
walk in slices, as the chooser does.

With 4,000 nodes heartbeating and 120,000 shards, on ten quiet cores, we then ran both lists back to back, and asked for the overview a hundred times a second. Each column sums three
spells of 4 s, taken in turn in one run. There were no writes.

| | left alone | while listing |
|---|--:|--:|
| one whole `lease list --unled` or `--node`, from the shell | | 0.2 s |
| turns of the leader's loop | 18,832 | 22,019 |
| of those, longer than 1 ms | 5 | 32 |
| longer than 4 ms | 0 | 1 |
| longer than 8 ms | 0 | 0 |
| heartbeats that waited longer than 16 ms | 0 of 96,050 | 0 of 99,409 |

## What a failover is, and who times it

A failover is the passing on of leases that their holder did not release. Moves and drains are left out, or one rebalancing would push every real failure off the list. Leases
that end within two seconds of each other are one failover, because a rack is one event to whoever reads the page.

It is timed from the **last renewal**, and not from when the shard fell vacant. The second is the flattering figure: it leaves out the ttl, which is
nearly all that the database's users wait. The page draws both parts.

Only the leader keeps the list, so an election empties it. We thought of having every server keep it from the commands that it applies. But only the leader knows when a
lease was last renewed, and a server that replays its log after a restart would date every old failover to that moment. A list that says since when it has
watched is better than one that is sometimes invented. `tenure_failover_seconds` carries the history across elections.

## What the dashboard's test found

Prometheus answers a misspelt metric with an empty result and no error. So the test runs a small cluster through a write, a refusal and a failover, and requires
every query to have a value. Its first run failed on `tenure_lease_used_ratio`, the metric by which the guide says to choose a ttl. It was always empty: the server dropped a call's
request just before it read the figure from it. Its unit test gave the figure to the metrics by hand, and so passed.

## The image

The Dockerfile compiled the program in a `golang` image, and had never been built. It now copies the static program into an empty image, which needs no registry, so a
virtual machine with no network can build and run it, beside the systemd unit. The price is that whoever builds the image needs Go.

The machine's second run failed, and not for either file. On so slow a processor a follower described itself well before the leader, `tenure backup` opened its stream there, and took
the redirect for a failure. A leader in a far zone could have done the same. It now follows the redirect, until the first byte has come.
