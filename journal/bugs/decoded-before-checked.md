# decoded-before-checked: a reader made every lease expire, with calls that it may not make

**Fixed.** A call that its caller's role could never make is not decoded, and any other is measured and paid for first. Found by a reviewer of `e249da6`.

**How it showed.** 4 MB have room for a renewal of two million empty leases. A reader's 300 such frames had the cluster expire 100 of 100 leases, and 100 on one gRPC connection took 2 GB in 3 s.

**The cause.** Both the role and the limits were checked on the decoded call. A session's frame had its calls counted beforehand, but not what was inside them, and gRPC and JSON had nothing.

**The fix.** `server/api/decode.go` counts a message's fields at every depth, or JSON's commas, without allocating, and refuses more than 262,144 as `INVALID`. The count is charged to [the caller's account](../serving/callers.md), so a flood of messages
just within the limit gets only its share. The role is checked on gRPC's headers, before JSON's body is read, and by a request's number in a session.

**The tests.** `TestAMessageOfTooManyElementsIsRefusedUndecoded` counts allocations on each way in. `TestTheLargestRenewalIsDecodedOnlyForANode`. On real servers the same floods now end no lease, and take 5 MB.

**The cost.** A message of over 512 bytes is walked twice. A session that sends one with too many fields is ended. A field of the obsolete wire type "group" is refused, where it was dropped.
