# writers-reach-a-standby: the health port and the shipped HAProxy file sent writers to standbys

**Fixed.** A model tester found it on the real programs.

**How it showed.** In three ways.

- For the shard `/db/orders`, and for Patroni's `GET /primary`, every machine answered 307. HAProxy takes that for a pass, and sent 20 of 30 writers to standbys. Go's `ServeMux` cleans paths by redirecting.
- After a reload, HAProxy's old process kept its connections and ran no checks, so they stayed with a demoted primary.
- Just after a reload every server counts as up, and a fifth of new connections went to standbys.

**The fix.** The port matches paths by hand, and answers anything else with 503, even `OPTIONS *`, to which Go would say 200. The file expects the status 200, and ends an old process after 2 s. It holds a connection back for 300 ms while more than one server is up, and refuses it if that is still so.

**Cost.** A reload of HAProxy closes every older connection.

**Rejected.** `init-state` would be simpler, but needs HAProxy 3.1, and Debian has 2.6. A file of servers' states needs a change to HAProxy's unit.

**Tests.** `TestTheHealthPortRefusesWhateverItDoesNotServe` in `internal/cli/sidecar`, and `TestAcceptanceHAProxyKeepsWritersFromStandbysAcrossAReload` in `verify/e2e`.
