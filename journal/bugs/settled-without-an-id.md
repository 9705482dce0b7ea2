# settled-without-an-id: `settled_below` was ignored in a write with no request id

**Fixed.** Found by reading. The Go and Python clients never sent such a write.

**How it showed.** The write was acknowledged, and a late copy of a request that it had settled took effect all the same. So did one between a write's own id and a higher `settled_below`.

**Cause.** The state settles nothing beyond the id of the write that says so, or that write could not be repeated. The contract did not say it, and nothing refused the rest.

**Fix.** A write whose `settled_below` is above its `request_id` is `INVALID`. What a logged write does is unchanged.

**Test.** `TestAWriteCannotSettleMoreThanTheStateWould` in `api/tenure/v1`.

**Cost.** A client that sent such writes has to give them ids, or leave the field out.
