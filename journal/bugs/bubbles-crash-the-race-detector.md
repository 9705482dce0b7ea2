# bubbles-crash-the-race-detector: the client's tests die now and then under `-race`

**Fixed.** Found by CI, which refused `c0310c9d` for it. The bug is in Go 1.26's runtime, and touches only tests.

**How it showed.** The lane `race` printed `FAIL tenure/client 65.212s` and named no test. Its summary knew panics and races, but not a bare signal.
Six copies of those tests on eight busy cores crashed in 12 of about 24 runs, with `SIGSEGV` or a failed check of ThreadSanitizer, always in a test of routers.

**Wrong guesses.** We first suspected an example's `log.Fatal`, then a failed disk's silent exit, then another package's test killing a stale process id.

**Cause.** In a bubble of `testing/synctest`, a timer that is already due is run by the goroutine that sets it. The runtime does that under one race context for the whole bubble, and takes no lock.
Each connection of `bufconn` sets two such timers, and many routers dial at once. The window is wide if the kernel takes a thread off its core.

**Fix.** `bubble.Test` wraps `synctest.Test`, and under the detector gives the bubble one core. The detector goes by the order of events and not by their overlap, so it still finds races.
Without the detector bubbles keep every core. A listener of our own would have mended only this use, since any timer that is due will do.
The summary of a lane now shows a signal, and the last lines of a package that ended by itself.

**Test.** `TestManyGoroutinesMaySetTimersThatAreDue` crashes under `-race` without the fix. `TestBubblesAreMadeByPackageBubble` keeps every test to it.
