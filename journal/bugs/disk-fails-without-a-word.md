# disk-fails-without-a-word: some failed syncs ended the server in a panic that did not say why

**Fixed.** Found by two testers who had not written the code. The server did stop, and nothing was lost.

**Cause.** Pebble panics if it cannot begin a write-ahead file, with a mutex released, so that the runtime aborts before the error is printed. If it cannot finish a file of values it dereferences nil, or finds buffers in use. None of that passes through its logger.

**Fix.** A failed creation, write or sync in an open database stops the server before Pebble hears of it (`disk/writes.go`). A failed read of a file of values is logged. If a rewrite meets that just after the file was verified, Pebble still panics, but after that line.

**Test.** `TestAFailedWriteAtWhichPebbleWouldPanicStopsTheServerWithItsReason` in `internal/storage/disk`.

**Cost.** None.
