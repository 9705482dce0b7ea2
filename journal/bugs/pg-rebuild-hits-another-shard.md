# pg-rebuild-hits-another-shard: one shard's rebuild replaced another's data

**Fixed.** A model tester found it in 699a9561.

**How it showed.** A second shard was added, and its empty replicas ran the one `--rebuild` command, which named the first shard's directory. Confirmed rows vanished from all nodes.

**The cause.** The script took its directory and port from its arguments, and checked neither.

**The fix.** The driver names the directory, the port and the system identifier, once it has seen that the holder's timeline is signed for this shard. The script checks the identifier at both ends, and ignores arguments. Data with no token follows only if its last segment is the holder's byte for byte, and is never erased. Comparing only the last record failed: two copies of one image wrote the same shutdown checkpoint in the same second.

**The cost.** A standby from before Tenure that is too far behind must be moved away by hand.

**The test.** `TestAcceptanceTheRebuildScriptChecksBothEnds` and `TestAcceptanceDataFromOneImageThatHasGoneItsOwnWayIsLeftAlone`.
