# Sessions without gRPC

The decision stands. [poller.md](poller.md) supersedes what is said here of goroutines for each connection: they have since been measured, and the poller's
own share of the gain is smaller than this entry suggests. What was the *switchboard* and its *lines* is now `internal/server/sessions`, its poller and its connections.

## The problem

The first full-size runs passed, but badly: a median renewal waited 13 to 16 ms, and the 99th percentile over 130 ms. Worse, leaders were
deposed with no fault at all, three or four times during the first grant of 120,000 shards.

A profile of the leader put the replica's whole loop at 11% of the CPU. The rest was carrying 70,000 messages a second: 29% in system calls, and
most of the remainder in gRPC and the scheduler. A gRPC stream has five goroutines on the server, and a message wakes four in turn. Go's
scheduler has no priorities, so in a burst Raft's heartbeats queued behind thousands of them. That is our reading of the needless elections;
we did not trace one.

The design had measured gRPC at 37 µs a message against 34 for raw TLS, and concluded that there was nothing to gain. The cost of a message was
the wrong thing to compare. Both had goroutines for each connection, and the queue behind them is what makes the tail. (Superseded: with plain frames, goroutines for each connection have a far shorter tail than gRPC had.)

## The options

1. Tune gRPC. Its windows and buffers were already fixed and small.
2. Plain frames with goroutines for each connection. That is what runs where there is no epoll. Not measured then; [since, it was](poller.md).
3. Plain frames, read by one goroutine that polls every connection every millisecond or two and written by a few. Chosen.

A library for the third (gnet, nbio, netpoll) would own the listener, and we want gRPC on the same port. Ours is one file. `crypto/tls` works
over it unchanged, because it survives a read that times out.

## The numbers

Three servers of four cores on a quiet 32-core VM; Harrowgate's load over a small state for 18 s, with the leader losing power at 13 s. Three
alternate runs each. The second commit also halved the election timeout and bounded the loop's intake, so the tail's gain is not all the poller's.

| | gRPC (`f5e6baf`) | poller (`3dede2d`) |
|---|---|---|
| renewal p50, ms | 16.2, 12.7, 15.1 | 3.1, 3.1, 3.6 |
| renewal p99, ms | 187, 139, 134 | 24, 17, 25 |
| longest renewal, ms | 370, 360, 308 | 183, 183, 190 |
| needless elections | 3, 0, 0 | 0, 0, 0 |
| leader's memory, MB | 714, 761, 780 | 508, 504, 505 |
| cores, all servers | 5.1, 5.0, 5.0 | 5.2, 5.2, 5.2 |

## A wrong guess

We expected the CPU to fall by half. It did not move. A server that is no longer behind runs more quorum rounds and smaller entries, and pays for each.
Taking calls in once for each pass of the poller, and dropping Raft's empty appends, later brought a follower from about 1.0 core to 0.8. On the leader
the largest item is now the kernel's `send`, over a quarter of its profile, once for each answer. Only fewer messages would cure that, which is why the client
puts renewals on heartbeats by default.

## What a second reader found

Tests that hold a caller's bytes back and choose where to cut them (`sessions_test.go`) found the first of these; reading suggested the rest.

- **Calls that came with the preface waited for more bytes.** TLS had already read them from the kernel, so epoll had nothing to report.
  Plain text was not affected. A line now reads what TLS holds before it joins its poller.
- **An honest node could break its own session.** 64 reads of 1 MiB at once, over a gigabit link, passed the 16 MiB that a session may
  have unsent: servers hung up 8, 6 and 5 times in three runs. A read whose answer would leave more than 8 MiB unsent is now refused with a
  hint, and there were no hang-ups in five runs. The reads take about 3 s either way. The refused value has been read from disk for nothing,
  but weighing every read as a megabyte beforehand would have throttled the small ones, which are nearly all.
- **One frame could stop a poller for a second.** 4 MiB holds two million empty calls, and taking them in took 0.99 s on a busy machine.
  Calls are now counted before they are decoded. One call with millions of empty parts is still decoded before it is refused.
- **A gRPC stream outlived its certificate** if its caller stopped reading, since the goroutine that would end it was stuck in a send.
  Each call is now checked against the expiry.

Memory is bounded for each connection (4 MiB of a frame, 16 MiB of answers), and connections by open files, but there is no bound on the product.

## What it costs

Two ways to carry one session. The gRPC stream stays, for other languages, and both share everything above the socket (`server/api/stream.go`).
