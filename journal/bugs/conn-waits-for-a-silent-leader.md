# conn-waits-for-a-silent-leader: a Conn waited 2.5 s for a leader whose machine was lost

**Fixed.** A call that has waited for 300 ms has the `Conn` look for another leader, and goes there as soon as one is found. Found by a reviewer of `e249da6`.

A leader whose machine is lost refuses nothing, so a read, and with it every command, waited out its whole attempt, though the others had elected in 0.2 s.

A shorter attempt would have given up on leaders whose disks are merely slow. So the attempt stands until another server is known to lead. One goroutine searches for
all of a `Conn`'s calls. A call that may not be repeated still waits, since its own answer is the only one that it can have.

`TestAConnDoesNotWaitForALeaderThatHasBeenSucceeded` shows it. While calls are slow, it costs each server up to ten descriptions a second for each `Conn`.
