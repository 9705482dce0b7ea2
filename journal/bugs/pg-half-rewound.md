# pg-half-rewound: losing the primary during a rewind left no primary

**Fixed.** A node copies its data before a rewind, and goes back to the copy if the rewind is cut short. Found by a reviewer of `e249da6`.

`pg_rewind` destroys the data before it mends it, and only the primary has the WAL that finishes the mending. With that lost, one node was whole, and it takes two to promote.

To rewind the copy and swap it in would not do, since rewound data is not whole until it has streamed. So the node streams under a name that nobody counts until then, and has acknowledged nothing that the copy lacks. The rule that a node
rewinds only while the third follows has gone. `TestAcceptancePostgresFailsOverInTheMiddleOfARewind` shows it.

It costs a local copy of the database for each rewind, unless the file system has reflinks, and the room for it. The copy takes the place of whatever was in `spare/`.

An earlier loss of rows, in which a node went on acknowledging while it was cloned, was first shown by killing `tenure-postgres` at the end of a rewind and waiting for that node to acknowledge. It no longer does, so that reproduction
never reaches its situation, and cannot be made to: a node that may yet go back to its copy must acknowledge nothing. It was adapted by one step, which removes the copy and gives the node the primary's alias by hand. Its checks are the same.
So adapted it loses no row, and it lost 21 of 693 when `clone` was changed to stop the server only after the copying. `TestAcceptancePostgresAcknowledgesNothingWhileItIsCloned` is the lasting test.
