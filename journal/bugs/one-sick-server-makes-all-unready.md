# one-sick-server-makes-all-unready: one bad machine had every `/readyz` say no

**Fixed.** No release had it. Found by a model that tested the fix which had brought it.

**How it showed.** One follower lost its large packets. All three servers were unready, while every write succeeded.

**Cause.** [A bad link counts against both its ends](ready-without-a-link.md), and every server had one to that follower.

**Fix.** A server with no good link at all is as good as down. It is unready, and its links count against nobody else. It costs nothing.

**Test.** The last case of the story `readiness`.
