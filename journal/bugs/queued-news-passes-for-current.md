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

**What that left.** A backlog that grew by less than 2% of the time could not be told from clocks that drift. The delay of a stream's first message, which is at most 2 s, was not counted: with news 700 ms on its way, the age was 101 ms. One update holds 12 s of batches, so a caller that is slower than that still falls behind, and is now told so.

**The tests** are `TestNewsThatWasLongOnItsWayIsNotTakenToBeCurrent` and `TestASlowCallerOfFollowSkipsAhead`.

**A try at the remainder.** The first message was dated from the opening of the stream, and the stream was opened again once half a second had passed for drift. That failed `TestNewsThatWasLongOnItsWayIsNotTakenToBeCurrent`, whose router never became current again, and was not kept.

**The cure for the remainder** (`client/postmarks.go`). One-way messages cannot tell delay from drift, but a question can: the server reads its clock after the client has asked, however late the answer comes.
A message is now dated from the opening of its stream, with nothing allowed for drift. When news seems over 100 ms later than a round trip, the client asks for the server's clock, which a `Description` now has, and corrects the date. In good health that is needed only for real drift.
To allow the whole 2% against the router, and ask on a timer, would be a strict bound. But it needs a call every 2.5 s from each router to keep a sound age under 300 ms.

`TestARoutersAgeIncludesADelayThat` fails without it, and `TestAServersDriftDoesNotAgeItsNews` guards the other side.

**The cost.** Each router makes one call in five minutes, and one a second while its news is late. Between two calls, the age lacks what the server's clock has gained: 30 ms at 100 parts in a million. A server of format 8 tells no clock, and has the earlier rule.
