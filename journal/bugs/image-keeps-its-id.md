# image-keeps-its-id: an image of a running server's volume, started on another machine, kept that server's id

**Fixed.** Found by a tester who had not written the code. No data was lost, since the image never took part.

**How it showed.** A newcomer that was made from a block-level image stayed `VERIFYING` for good. Its gossip alternated with the original's, which the status called far behind, and which was deposed if it led.

**Cause.** Such an image keeps the inode and birth time by which a copy is told. The others' evidence against it goes to the address of its id, where the original is.

**Fix.** A server that nobody has confirmed after a second asks who is at its own address. If that is a member with its id, it sets its data aside and becomes a spare (`host.seekOriginal`).

An image that could not reach its original went on disturbing it. The others now ignore a replica that has yet to take part, once another under its id has gone on serving beside it for a moment, and hears them (`peers.FromAnImage`).
A real restart never looks so, since the earlier replica falls silent. Nor does a move, since the original no longer hears anybody.

The same tester saw a repair take a spare that had another voter's name, after which `replace` by that name removed both. A repair now leaves such a spare alone.

**Tests.** `TestAnImageOfARunningServerBecomesASpare` in `internal/server`, with its planted bug, and a case of `TestNext` in `internal/core/membership`. `TestAnImageThatCannotReachItsOriginalStopsDisturbingIt` in `verify/sim/world`.

**Cost.** One connection a second while a server waits. The image still disturbs its original until it has been told from a restart, which can cost an election. One that cannot reach its original stays `VERIFYING`.

**Wrong guess.** That a server could tell by its name or the address that it listens on. Both may lawfully differ from what the configuration has.
