# Routers in a storm

This follows [the first entry on routers](routers.md). All figures are from a machine that was shared with other work. The lab's runs had their cores to themselves, and each figure is of one run unless it says otherwise.

## Why 5,000 routers lagged by 3 s

It was the lab. With 500 nodes, 120,000 shards, 4,000 routers of a hundredth and 1,000 of everything, the worst lag was 2.7 s, and 1.4 s in a second run. Both were while the thousand filled, and not in the failover, as had been guessed.

Each message says when the server sent it. Where a router had heard nothing for over 0.7 s, the server had sent the two messages some 4 to 130 ms apart. The lab keeps 250 routers in a process, and news passes three goroutines on its way
to one. At each it waited behind all the routers that were decoding pages of their lists. The lab's own gauge showed only 0.26 s of the 2.7, probably because Go runs a goroutine whose timer has fired ahead of that queue.

Routers in the lab now take turns to decode their lists, which still counts as filling. With that and the changes below, the worst lag was 0.71 s, and 0.51 s in a later run that also restarted a server and replaced all three. They were not measured apart.
The 0.51 s was in the rack's failover, where the lab's thousand routers decode 24 million changes on seven cores. So the aim of 0.25 s is missed there, and it is not known by how much real routers would miss it.

## What a change costs the feed

At the largest size 1.3 million changes pass through each server in 2 s. The least is to copy each name once, sort it by about six bytes, and write it twice, for its prefix and for the whole map. That is perhaps 0.2 µs.

`go test ./internal/server/watch -run '^$' -bench Storm`, on two cores, for the storm in 40 batches:

| a server has routers of | before | after | garbage before | after |
|---|---|---|---|---|
| nothing | 56 ns | **73 ns** | 87 MB | 45 MB |
| the whole map | 818 ns | 488 ns | 125 MB | 80 MB |
| that, and 800 thousandths of it | 1,697 ns | 729 ns | 272 MB in 1.7 million objects | 99 MB in 0.2 million |

- **A batch has its own copy of the names,** and a change is 16 bytes with no pointer. That copy is what a server without routers pays more for. In return the collector no longer follows two pointers for each kept change, and twice as many are kept in twice the memory.
- **A radix sort** replaces comparisons of strings that lay all over the heap. It and the next are the second row's gain.
- **A page's writer keeps its buffers,** and finds holders in a table of its own. A Go map needed a string for each holder of each page.
- **Columns under 1 KiB are not compressed.** The compressor took longer to start than to send them. This is most of the third row's gain, and costs bytes: 22 MB were encoded in place of 18.

The rest is spread over the sort, the copy and the encoding, with none over two fifths.

## Batches that grow

A watcher that had fallen behind was sent each batch of 50 ms by itself, so falling behind made nothing cheaper. The next batch is now sealed only once news has had at most half of the budget since the last, and after 200 ms at the latest.
I expected larger batches to be cheaper to encode too. They are not: in ten batches a change took 933 ns, since a batch no longer fits in the cache. What they save is messages, up to three in four.

Three servers of three cores, 3,000 nodes and a million shards, with 2,500 routers of a thousandth and 5 of everything: when a third of the nodes lost power, no router was over **0.22 s** late.

## Leaving a new leader

Routers left the leader only at their next try, 5 to 15 s on. But a zone that is lost with the leader makes its storm a ttl later, so the new leader carried a quarter of the routers through it. They now leave within 1.5 s of being told.

Its gain did not show. With five servers of only two cores, a million shards and 4,000 routers, a third of the nodes and the leader lost power together. The builds differ in a few other commits too.

| | routers stay | routers leave |
|---|---|---|
| longest unled | 5.11 s | 4.98 s |
| latest router | 0.49 s | 0.53 s |
| renewals' p99.9 | 215 ms | **305 ms** |

That is within the spread of such runs. It stays for the arithmetic: the table above puts a server's routers at a second of CPU in that storm, before their messages.

## Leaving a server that is being removed

In plain text a swap of all three servers cost routers nothing that showed. Under TLS they were **3.27 s** late. Servers that are being removed ranked with learners, so all 5,000 stayed until their watches ended, and only then began their handshakes.

A learner now outranks a server that is leaving, and a router tries each server that outranks its own as it does to leave a leader. The same run, with 1,000 nodes and 10,000 writes a second, then gave **1.00 s**, which is a hair over the limit.
The lab had four cores for all of those handshakes, used them up for 3 s, and kept routers from running for up to 0.76 s of that.

## Filling, and lists

`go test ./internal/server -run '^$' -bench RouterFills -benchtime 1x` has 2 million shards. Before and after were run alternately.

| the first `Router` fills | before | after |
|---|---|---|
| on eight cores | 1.69, 1.54, 1.87 s | 1.29, 1.42, 1.42 s |
| on two, for the server and the router together | 2.44, 2.82 s | **2.78, 3.11 s** |

On two cores it is no better and perhaps worse. There the budget is two thirds of a core, and the store was still compacting. A router keeps 110 MB, and one of a hundredth fills in 0.04 s.

`tenure lease list` of 2 million vacant shards, at three real servers on eight cores, printed its first line after 24 ms and its last after 5.3 to 5.7 s, in 41 MB. A prefix of 4,000 took 35 ms. It needed no change.
