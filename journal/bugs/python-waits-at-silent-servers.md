# python-waits-at-silent-servers: a silent server cost a healthy node its leases

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** One frozen leader ended a lease of 2 s. After five servers had been replaced and had fallen silent, an election ended one of 10 s.

**Cause.** One heartbeat at a time waited 2 s for each server, whatever the ttl, and replaced addresses took their turn with the members.

**Fix.** A heartbeat is copied to the next server when it is 50 ms later than twice what the last took, and the first answer counts. Members come before other addresses. Followers keep the call through an election.

| other ways | why not |
|---|---|
| A timeout that is a share of the ttl | it throws away answers that are only slow, and under load each retry costs a handshake |
| Send every heartbeat to all | up to seven times the load, all the time |

**Cost.** A slow leader gets a copy by each server, though never two at once by the same. `OVERLOADED` holds the next copy back for a heartbeat's interval.

**Tests.** `a_minority_fails_with_the_leader` and `every_server_is_replaced`, in `python_servers.py`, which `TestThePythonClientFollowsAReshapeAndLeavesAServerThatFails` runs, have a ttl of 1 s, half of it margin, and up to seven servers. `TestBothClientsKeepTheirLeasesWhen` has real ones.
