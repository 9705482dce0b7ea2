# hold-stops-with-a-lapsed-lease: an orderly stop after a lapse gave no last position

**Fixed.** Found by a model tester, on the real programs of 699a9561.

**How it showed.** A short outage made the lease lapse, and `hold` got SIGTERM before it resumed. It released by plan and exited with 0, and a standby that lacked 47 writes was promoted.

**Cause.** Whether the database had led was a value in the context of the keeper's own release. The client's release at its close had none, which passed for a database that had never led.

**The fix.** The client says which token a last reading is for, and the keeper compares that with the token under which the database last led and did not die.

**Test.** `TestAnOrderlyStopAfterALapseGivesTheLastPosition` in `verify/e2e`.
