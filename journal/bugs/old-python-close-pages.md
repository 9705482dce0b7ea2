# old-python-close-pages: the orderly close of an old Python node counts as a death

**Closed, and not fixed.** Clients from before f716d47a are no longer supported, and the test has gone. Found by a model that tested the fix of [crashed-shard-is-healthy](crashed-shard-is-healthy.md), which brought it.

**How it showed.** The only node of a shard, on the package of `e5991674`, closed. The shard was still counted as unled 70 s later.

**Cause.** That package closes by `node/deregister` alone, which is also how a coroner reports a death.

**Other ways.** A field by which a coroner says so would be refused by older servers, and would leave every older `hold`'s crash unreported. To excuse deregistrations that come as JSON would hide the deaths that are reported that way. A false alarm about a shard that is indeed not led was judged the lesser harm.

**What is left.** The present package withdraws first. `TestTheCloseOfAnOldPythonNodeIsNoDeath` in `internal/core/replica` sends what the old one does, and was expected to fail. A report of a death is the same request, so a fix must give one of the two a mark.
