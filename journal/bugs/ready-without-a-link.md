# ready-without-a-link: every `/readyz` said yes while the leader was needed

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** The two followers could not reach each other. All three servers were ready, so the leader was stopped, and nothing was served. `tenure health` had rightly said that no server could be spared.

**Cause.** There were two rules. The status knew of bad links, deaf servers and stalled disks. Readiness asked only whether a server was behind.

**Fix.** The leader tells each server whether it counts on it, by the tests with which it counts the failures that may be borne (`Term.CountsOn`), and goes by that for itself. Its word counts only while it is heard. The count of failures that may be borne now leaves out a deaf server too.

Both ends of a bad link are unready. With one end alone, which is how failures are counted, a rolling restart that had just restarted the other end would go on to the leader.

**Cost.** A server with one bad link is unready though it could serve, and so is the server at the other end. A load balancer that goes by `/readyz` sends their callers elsewhere.

**Test.** The story `readiness`, with the planted bug `ready-without-a-link`.
