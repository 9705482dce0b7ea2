# hold-paused-briefly: a pause of 120 ms made `hold` demote a healthy primary

**Fixed.** Found by a reviewer of `e249da6`.

**How it showed.** Eight of `tenure hold`, under a ttl of 60 s, were paused for 120 ms at a time, as a CPU quota does. Within 500 pauses one logged
"the watchdog has ended" and stepped down. Under the race detector any test of `hold` could fail in the same way, about once in twenty runs on a crowded machine.

**The cause.** `hold` kills a watchdog that does not read its orders. It judged that by a deadline of 100 ms, which it set before it encoded and wrote the line.
A deadline also passes when it is the writer that stands still, so the write failed though the pipe was empty.

**The fix.** `watchdog.tell` reads no clock. It writes without blocking, and fails only if the pipe is full, which is evidence about the reader alone.
The first line has the hooks in it and may be longer than the pipe, so it waits for room, for as long as the lease lasts.

**The test.** `TestOnlyAFullPipeMakesAWatchdogSeemFrozen` puts the pause inside the encoding, and failed before the fix.

**The same, once more.** On a starved machine an acceptance test lost its primary to "the pids hook: WaitDelay expired". `hold` gave itself 100 ms to read what a hook had printed, and was not run in that time.
It now takes what is in the pipe when the hook has ended. `TestAHookHasAnsweredOnceItHasEnded` fails without that.

**The cost.** None.
