# queued-news-passes-for-current: a router that reads slowly takes an old map for a current one

**Fixed.** Found by reading, and shown on the simulated clock.

**How it shows.** A server vouches for a message when it sends it, and the client dated that by when it got round to it. Between the two are the kernel's buffers and a window of 16 MiB, which hold minutes of news.

- A `Router` on a link too narrow for its news had a table that was 3 s old, and an `Age` of 80 ms.
- A caller of `Follow` that took a second over each update, as one might that reloads a proxy, was given one batch of 50 ms at a time. It fell further behind with each, and each was `Current`. Even the pulses of a quiet cluster would have outrun it.

**The cure** has two parts. Each message says how long after the start of the watch it was sent. The client dates it by the earlier of its arrival, and the date of the message before plus the gap between the two and 2% of that.
`Age` and `Current` go by that date. And `Follow` reads on while its caller is busy, up to 256 messages or 1 MiB, and hands over all of that as one update.

| option | why not |
|---|---|
| the server's wall clock | nothing else needs clocks to agree |
| count from when the stream was opened | the handshake would stay in the age, and clocks that drift would age a sound table for ever |
| the client acknowledges each message | a packet for each router and batch, and another kind of stream |
| a small window | it slows a fill across regions, and 64 KiB still holds minutes of pulses |

**What is left.** A backlog that grows by less than 2% of the time cannot be told from clocks that drift. The delay of a stream's first message, which is at most 2 s, is not counted. One update holds 12 s of batches, so a caller that is slower than that still falls behind, and is now told so.

**The tests** are `TestNewsThatWasLongOnItsWayIsNotTakenToBeCurrent` and `TestASlowCallerOfFollowSkipsAhead`.

**A try at the remainder.** The first message was dated from the opening of the stream, and the stream was opened again once half a second had passed for drift. That failed `TestNewsThatWasLongOnItsWayIsNotTakenToBeCurrent`, whose router never became current again, and was not kept.
