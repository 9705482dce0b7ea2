# one-batch-stalls-the-port: another team's put waited 16 s at an idle server

**Fixed.** Found by a model that tested e5991674.

One connection sent 250,000 keep-alives in one JSON stream, and then made another call.

**The cause.** A connection paid only when it was next read, and then in one lump. The budget grants a turn before it has earned the price, so everybody else waited for that.

**The fix.** Each message of a stream waits for its turn, so the caller pays before the server spends. A debt from any other source is paid in turns of at most 5 ms or 512 KiB.

**The test.** `TestOneGuestsDebtIsNotEverybodys` and `TestAStreamPaysAsItGoesAndOneTooManyIsRefused`, in `internal/server/etcd`.

**The cost.** Such a batch goes at the budget's pace.
