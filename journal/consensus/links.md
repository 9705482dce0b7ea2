# Telling a cut link from a slow one

Two servers that can reach each other again should be talking within a second, since a request has only two. TCP does not
give that: it doubles its wait with every lost retransmission, so the longer the cut, the longer the silence after it.
Yet a link that is only slow, or a receiver that is busy, must not be torn down again and again.

## Options

- **Leave it to TCP.** Measured below.
- **`TCP_USER_TIMEOUT`, or a deadline on writes.** Not tried. Both also fire when the receiver is alive and not reading,
  which is how it pushes back. Neither sees a cut beyond a proxy that goes on acknowledging.
- **Pulses from the receiver**, five a second, from a goroutine that does not wait for delivery. The sender hangs up after a
  second without one. Delay does not matter, only gaps. This is what `internal/server/transport` does.

Dialling has the same dilemma: a short timeout never completes three slow round trips, and a long one sleeps through the
healing. So a dial is given 5 s, another is started beside it every 400 ms, and the first to be welcomed wins.

## Measured

Two ends with TLS in one network namespace, an envelope every 20 ms, cut by an nftables `drop`. The time is from the
healing until an envelope sent after it arrives. One run each.

| cut for | one way, TCP alone | one way, pulses | both ways, TCP alone | both ways, pulses |
|---|---|---|---|---|
| 0.3 s | 332 ms | 9 ms | 4 ms | 22 ms |
| 0.7 s | 757 ms | 18 ms | 13 ms | 11 ms |
| 1.5 s | 1.6 s | 274 ms | 5 ms | 115 ms |
| 3.5 s | 3.0 s | 6 ms | 322 ms | 15 ms |
| 7 s | 3.0 s | 26 ms | 1.6 s | 63 ms |
| 14 s | 3.7 s | 38 ms | 1.9 s | 19 ms |

"TCP alone" is the same code with the sender's patience set to an hour. The receiver still pulses and still gives up after
5 s, so it flatters TCP.

Offered 80 Mbit/s for 15 s through a 20 Mbit/s token bucket, with 50 ms, 400 ms and 2 s of queue, the link carried
36-38 MB, which is the bucket's rate, and was never dialled twice. Delay and loss were not tried with real packets, for
want of `netem`; a test covers 600 ms of round trip through a relay.

A round trip between two ends on loopback takes about 40 µs, with TLS or without (`BenchmarkRoundTrip`).

## What is left

A connection that the sender gave up on during a cut is reset when the cut heals, and the receiver may take that for the
sender's death: it did after two of the twelve cuts above. That costs one pre-vote, which the other servers refuse.
