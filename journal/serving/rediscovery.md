# Finding the cluster again

Four thousand nodes start in the same second, and every address that they know is silent. They have 5 s, of which
handshakes alone can take two or three.

- **Side by side.** Trying three silent addresses in turn costs three timeouts. A node starts another every 100 ms
  instead, and asks its outside source after 300 ms. In `testdata/rediscovery` it has registered after 0.36 s.
- **But not every handshake at once.** In a storm a handshake takes longer than 100 ms, so that rule alone would have each
  node shake hands with all three servers. The client makes the TCP connection itself, before gRPC sees it, and so can
  tell an address that is silent from one that is busy. A busy one gets up to a second to itself. 4,000 nodes that started
  together against three real servers, in plain text, had all joined after 0.54 s and 0.63 s in two runs, with 4,185 and
  4,997 connections.
- **Two timeouts.** A connection gets 1.2 s, because after that the kernel's own retries are slower than a fresh try. A
  handshake gets 8 s, because one that is abandoned has cost the server just as much.
- **Back-off stops at a second.** With make-believe servers and 400 seeds, after half a minute of silence, the slowest
  node was back 0.93 s after its source was mended.

## Whom to believe

A source only gives places to look. What is found there is judged by its cluster id, and by whether it is a member of the
newest configuration that the node has heard of. Refusing every server with an *older* configuration would be simpler,
but would turn away a follower that is a moment behind.

A damaged state file is an error. Ignoring it would be friendlier, but the cluster's id is in it, and a node without that
joins whichever cluster answers.

## A source that lists the dead

A source named 64 addresses that accept a connection and say nothing. The real servers were restarted, and the node had not come back to
them after 20 s. Two of the rules above had combined. The address with the fewest failures is tried first, and the real servers had just
failed several times. And an address that accepts gets up to a second to itself, so the 64 took a minute to fail once each.

A smaller limit than 64 would only have shortened that, and a source that changes its answer has no limit. The missing rule is that
**hearsay never keeps a node from a server that it knows**. Hearsay does not get two turns running while a known server is free to be
dialed, its handshakes hold back only other hearsay, and it may fill only half of the sessions. Always trying known servers first would
be simpler, but when all of them are dead it puts the source's news behind every one, at 100 ms each.

How long a node took to be served once its servers were back, with make-believe servers, the slowest of 20 seeds:

| the source lists | before | after |
|---|---|---|
| 64 that accept and say nothing | over 60 s | 0.46 s |
| 1,000 of those | over 60 s | 0.42 s |
| 1,000 whose packets vanish | 1.9 s | 0.68 s |

With real processes it is back after 0.1 s, with 64 and with 1,000.

There were three siblings. A node kept the *first* 64 addresses, so a live server further down was never tried; it now draws 64 afresh from
each answer. A `Conn`, and so every router and command, asked its known servers once in a search and then waited 2.5 s for the silent
ones; it now asks them again every 300 ms. And it kept a gRPC channel to every address that it had tried, which went on dialing: 5,021
times in the 10 s after it had found the leader. Hearsay now gets a channel for one question.

Still slow: a node that knows no live server, and has to find one *among* addresses that accept and say nothing, spends up to a second on
each. It cannot tell them from a server that is busy with the fleet's handshakes.

## Staying connected through a reshape

The old servers may be switched off the instant that a reshape ends, before they have told anyone. So a node whose sessions
are all to leaving servers opens one to a newcomer within a second, even though that one cannot serve yet.

Plain connections had the opposite hole. They learned the configuration only while looking for the leader, so a router
could stay with one leader while both followers were replaced, and then know no live server when the leader died. They now
ask once a second.

## Saving the list at leisure

Replacing a follower made renewals wait over 100 ms, and we looked for a stall in the servers. There was none. The record showed the *lab* sending late
at exactly those moments: 4,000 nodes heard of the new configuration within 15 ms, and each wrote and synced its state file. A real fleet has more disks than
the lab, but nodes do share machines, and nothing needs the file that soon, since a newcomer is listed for two seconds before it can vote. So a node now saves at a random time within
600 ms (a second, when this was measured), and at once only the first time or when it closes. In one run each, the longest renewal at the start of four swaps went from 122, 127, 80 and 133 ms to 39, 89, 43 and 45.
