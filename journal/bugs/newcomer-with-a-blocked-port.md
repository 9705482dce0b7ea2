# newcomer-with-a-blocked-port: a newcomer that the servers could not link with was accepted, and stayed a learner

**Partly fixed.** It was what [cannot-dial-ipv6](cannot-dial-ipv6.md) left.

**How it showed.** A reshape to a spare with a wrong `--raft-advertise`, or behind a firewall, waited for ever, and no other could begin.

**Cause.** The leader tried a newcomer's gRPC and HTTP ports, and not its Raft port.

**Fix.** It tries that too, for a reshape and for a named spare, and refuses the newcomer if the connection is refused.

**Test.** `TestNoServerJoinsWhoseRaftAddressRefusesConnections` in `verify/e2e`.

**Cost.** One connection, and up to 300 ms before a reshape begins if that port is silent.

**What is left.** Silence is not refused (`TestNoServerJoinsWhoseRaftPortIsSilent`). It cannot be told from a cut that will heal, and a change is meant to wait such a cut out: fault tests begin one with that port cut, in order to keep a learner. The newcomer gets no vote, the status names its address, and `cluster cancel` ends the change.
