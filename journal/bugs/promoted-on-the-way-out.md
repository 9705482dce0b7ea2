# promoted-on-the-way-out: `hold` began a promotion after it had been asked to go

**Fixed.** It looks again just before the hook begins.

Found by reading. `hold` looked for a move, a drain or SIGTERM before it began a reign. It may then wait for seconds, to record the promotion or for an abandoned demotion to end, and afterwards it looked only at the lease.
So it promoted the database, and demoted it at once. It held the lease throughout, so there was no second primary, but nothing cuts a promotion short, and the move waited for it.

`TestHoldBeginsNoPromotionOnceItHasBeenAskedToGo` in `verify/e2e` fails without the fix, which costs nothing.
