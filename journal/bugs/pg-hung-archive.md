# pg-hung-archive: with a hung archive, an old primary never rejoined

**Fixed.** No shutdown is waited for without a limit.

Found by a tester who had not written the code. Under `archive_mode = always` a standby has an archiver, and a fast shutdown waits for that. So the shutdown before a rewind never ended while the archive hung,
the node made no promise, and the next loss of a node left no primary. We had bounded only the shutdown that [lowers a limit](pg-cancelled-commit.md).

Now the server is killed after 10 s, or as soon as the holder changes (`haltWithin` in `server.go`). The same goes for the shutdown in a seal, and for the last one when the unit is stopped.
A server that was only waiting for its archiver has written its restartpoint, so it can still be rewound.

`TestAcceptancePostgresRewindsThoughItsArchiveHangs` in `verify/e2e` shows it. A server that needs over 10 s to shut down now costs a recovery, or a clone in place of a rewind.
