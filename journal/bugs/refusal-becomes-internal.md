# refusal-becomes-internal: a request that was refused while it was decoded got `INTERNAL`

**Fixed.** It gets `INVALID`, with a `Refusal`. So does one that is cut short, or has a string that is not UTF-8.

**The cause.** The codec returned the refusal, and the handler meant to put it in place of gRPC's error. But gRPC sends a codec's error at once.
The codec now leaves the refusal in the parcel, and reports success.

**What remains.** gRPC refuses a message that is over the size limit before any codec sees it, as `RESOURCE_EXHAUSTED` with no `Refusal`.

**The test.** `TestAMessageThatIsNotDecodedIsRefusedAsInvalid` goes through a real port, for a unary call, a watch and a session.
