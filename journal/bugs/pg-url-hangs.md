# pg-url-hangs: with the README's URL an application hung for minutes

**Fixed.** The URL has `connect_timeout`, `tcp_user_timeout` and keepalives. Found by a reviewer of `e249da6`.

A lost machine closes no connection, and libpq has no timeout unless it is given one: 135 s for a new connection, and over 200 s for a kept one. In one run with a ttl of 1 s they are now 3.6 s and 5.5 s.
`TestAcceptancePostgresURLPassesOverALostMachine` takes the URL from the page. It costs a connection whose server has been silent for 3 s.
