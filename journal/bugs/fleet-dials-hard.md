# fleet-dials-hard: a large fleet dials dead servers without let-up

**Open.** Seen on [1,000 machines](../runs/thousand-machines.md), and measured by a model tester.

**How it shows.** Crash two or all of three servers under 500 nodes, and count dials from 5 to 11 s later. Each node dials each dead server 1.5 to 3.2 times a second. One fleet that started with the servers seems to have kept them from being founded.

**Cause.** Each address has its own back-off, which stops at 0.5 to 1 s (`holder/routing/dialing.go`).

**A cure to try.** Let it grow with the outage to about 3 s, for all addresses together. Do not dial a server that a connected one reports silent.

**Test.** `TestANodeDialsLessAsAnOutageLasts` in `internal/core/holder` is expected to fail.
