# join-waits: with no majority `Join` waits for as long as its context

**Open.** Every other call of the Go client is refused with a hint in 2 s, unless its caller has [asked for longer](late-refusal-of-a-read.md). `Join` has the hint, but only when its context ends. Found by reading.

**Cause.** It is on purpose, and its comment has always said so. The servers do refuse each registration in time, and `Join` asks again when the hint says.

**Why it stays.** The change is two lines, and we made it. `tenure hold`, started before its servers, then exited after 2.06 s, where it had waited for them. That is a worse bug, so it was undone.

| option | why not |
|---|---|
| fail after 2 s | programs were told that it waits, and most that we have read take its error as fatal, our own examples and `tenure hold` among them. A database that boots during an outage, or before its coordinator after a power cut, would exit and stay down |
| the same, and callers loop | each try drops its connections. A whole fleet's handshakes take a server 2 to 3 s, so a fleet that starts together would keep abandoning them |
| a setting to fail fast | the context is that setting already: give it 2 s, and the error has `NO_QUORUM` or `OUTCOME_UNKNOWN`, and a hint |

**Test.** `TestAJoinWithNoMajorityIsRefusedInTime` in `client`, which is expected to fail.
