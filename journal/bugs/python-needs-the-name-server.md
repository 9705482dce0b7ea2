# python-needs-the-name-server: with the name server dead, an election cost a node its leases

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** The servers had host names. The name server died, and then the leader. `tenure hold` kept its lease, and the Python node had none 25 s later.

**Cause.** Each connection looked its host up, and waited for that.

**Fix.** Every member is looked up as soon as it is heard of, on a thread, and its last addresses are kept. They are looked up again while any call is overdue, and no call waits for that.
To cache only what had been dialled would not do, since the next leader has usually never been dialled. Each address of a name is a server of its own, so a frozen server or a spare at the first no longer keeps a node from starting.

**Cost.** A server that has moved is first tried at its old address.

**Tests.** `the_name_server_dies`, `a_name_points_the_way` and `one_name_has_a_bad_first_address`, in `python_servers.py`, which `TestThePythonClientFollowsAReshapeAndLeavesAServerThatFails` runs.
