# unlogged-operator: a drain, a move or a revocation that came in a session was not logged

**Fixed.** The server that receives an operator's change in a session logs it, with who asked, before it can take effect. Found by a reviewer of `e249da6`.

**How it showed.** An operator drained a node and revoked a lease in a session. Both took effect, and no server's log had either.

**The cause.** Only the path of unary calls logged. The `tenure` program uses that path, but a session carries the same calls.

**The test.** `TestAnOperatorsChangeInASessionIsLogged`.

**The cost.** None. Unlike a unary call's line, this one does not say whether the change was refused.
