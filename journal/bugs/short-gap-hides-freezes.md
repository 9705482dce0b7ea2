# short-gap-hides-freezes: servers that are frozen in turn may not elect on a crowded machine

**Partly fixed.** Found by a developer, when the test of [frozen-in-turn](frozen-in-turn.md) failed once beside other work. It costs time, and no data.

**How it shows.** The leader is lost, and the other two never run together: each is frozen for 1.5 s while its fellow runs. They elect in 25 to 42 s. If the running one is also held up for 70 ms in one turn of ten, there was no leader
after a minute in 3 runs of 8, and at three turns of ten in all 8.

**Cause.** A server takes the shortest of its last four pauses for the length of its freezes (`pauses.likely`), and any gap of over 50 ms is a pause. One short gap therefore hides the freezes until four more have passed.

**Fix.** `pauses.note` leaves out a gap that comes within two freezes' length of the last, and is under a quarter of each of the last two. That gave a leader in all of 24 runs.

**Tests.** `TestAShortGapBetweenFreezesDoesNotHideThem` in `internal/core/replica/latency`. With real servers, `TestServersThatAreFrozenInTurnElectOnACrowdedMachine` in `verify/e2e`, by `make known`.

`TestServersThatAreFrozenInTurnElect` no longer excuses this bug, and fails if a machine stalls that badly.

**Cost.** None was found.

**Wrong guess.** To have the links alone remember the longer pause: 9 runs of 16 failed.

**What is left.** A gap of a quarter of a freeze or more still hides the freezes, and so does any gap before two freezes in a row have been seen. With the whole machine held up for 150 to 600 ms about every five seconds,
11 runs of 12 had no leader after a minute. With 60 to 300 ms about every eight seconds, all 16 elected, as soon as on a calm machine. `TestALongerGapBetweenFreezesDoesNotHideThem` shows the cause, and is expected to fail.
No cure has been tried. Believing the second shortest of the last four pauses is the first to try, but elections, the census and the time of a call all go by that figure.
