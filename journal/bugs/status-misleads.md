# status-misleads: a voter that took no part was "0s behind", and any read could raise the alarm for lost writes

**Fixed.** Found by a reviewer of `e249da6`.

**A voter that hears nobody.** A server that came back at another address could send, and nothing reached it. The leader called it live, and since nothing was being written it lacked nothing. Liveness had been only our hearing it.
One that has not heard the leader for half a second is now not live, which fires `TenureVoterBehind`, and the status says that nothing reaches it. One that is still being verified says so. The story is `deaf_voter_is_not_well`.

**The false alarm.** One read with too high a `seen_revision`, which any reader may send, raised `TenureCallerAhead`, and the log named nobody. Such a call is still refused, but is counted and logged only if it names its node, for which its certificate vouches.
A node that reads also sends heartbeats, so no evidence is lost. The story is `nodes_are_evidence`.

**Cost.** None.
