# The Python client is one event loop

Models that tested `e5991674` found eleven faults in the Python package, and three more that it shared with other clients. Most had one shape: it waited for one thing at a time, be that a server, a name server, a position or a lock.

| option | why not |
|---|---|
| patch each fault | copies of a call, slow positions and look-ups each need threads, and so more locks and timed waits. Those caused [a hang](../bugs/python-close-in-a-handler.md) and [two holders](../bugs/python-clock-steps-forward.md) |
| wrap the Go client | the wheel would no longer be plain Python |
| speak sessions | that needs protobuf, and a second copy of `internal/core/holder` |
| **one asyncio loop, on a thread of its own, that owns all state and never blocks** | chosen |

The price is an HTTP client of 30 lines, since the standard library has none for an event loop, and a package twice as long. We feared that the loop's many steps would each wait for the interpreter's lock in a busy program.
With four threads that spun, and a ttl of 2 s of which half was margin, neither the old client nor the new lapsed in 10 s.

The loop can also run on a clock that jumps. `verify/e2e/testdata/python_world.py` does that, so the faults of servers are tested at the shortest ttl in under 2 s, and cannot fail by chance.

## What else changed

- **It belongs to one cluster.** It used to join whoever answered first. It now asks every address, by the rules of `client/claims.go`, or takes `cluster_id`. Where Go waits for servers that disagree, Python raises, because its `Node(...)` has no time limit by default.
- **Planned work says so.** A yield or a `close()` releases as `PLANNED`, and repeats that until it is answered. A `with` that ends in an exception only deregisters, or a program that crashes whenever it leads would be chosen for ever.
- **The margin has no default,** for the reason in [safe-defaults](safe-defaults.md). A program that relied on the default adds `margin=1`.

## Tests that were replaced

`python_node.py`, `python_cuts.py`, `python_deadlines.py` and `python_servers.py` reached into the old insides. They keep their faults, rates and times. One difference is deliberate: `python_node.py` delays an answer after the copies of a call have been merged, or another copy would hide the delay.
`TestAClientThatReleasesOrphansAsTheyAreReportedSharesAShard` shows that it can still fail.
