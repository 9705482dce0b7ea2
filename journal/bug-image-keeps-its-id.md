# image-keeps-its-id: an image of a running server's volume, started on another machine, kept that server's id

**Fixed.** Found by a tester who had not written the code. No data was lost, since the image never took part.

**How it showed.** A newcomer that was made from a block-level image stayed `VERIFYING` for good. Its gossip alternated with the original's, which the status called far behind, and which was deposed if it led.

**Cause.** Such an image keeps the inode and birth time by which a copy is told. The others' evidence against it goes to the address of its id, where the original is.

**Fix.** A server that nobody has confirmed after a second asks who is at its own address. If that is a member with its id, it sets its data aside and becomes a spare (`host.seekOriginal`).

The same tester saw a repair take a spare that had another voter's name, after which `replace` by that name removed both. A repair now leaves such a spare alone.

**Tests.** `TestAnImageOfARunningServerBecomesASpare` in `internal/server`, with its planted bug, and a case of `TestNext` in `internal/core/membership`.

**Cost.** One connection a second while a server waits. The image still disturbs its original for that first second, and for as long as it cannot reach it.

**Wrong guess.** That a server could tell by its name or the address that it listens on. Both may lawfully differ from what the configuration has.
