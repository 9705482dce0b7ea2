# pg-rediscovery: a node that was off while every server was replaced never returned

**Fixed.** `tenure-postgres` reads `TENURE_DISCOVERY`, as `hold` does. Found by a reviewer of `e249da6`.

Its own connection, by which it is admitted and watches the lease, knew only `--servers` and its state file. `TestAcceptancePostgresFindsTenureByDiscovery` shows it. It costs nothing.
