# http-address-is-never-checked: a server joined whose HTTP port was not where it said

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** `cluster replace` accepted it, and all was healthy. When it led, a Python node was sent to a closed port, and lost its lease.

**Cause.** Only the gRPC address was ever tried.

**Fix.** The leader connects to the HTTP address of every newcomer, named spare and stand-in. Servers must already reach each other there. `cluster init` tries the founders' too, but goes only by a refused connection, since the operator's machine may be walled off from that port.
It is only a connection, so an address at which something else listens still passes.

**Test.** `TestNoServerJoinsThatAdvertisesAWrongHTTPAddress` in `verify/e2e`.
