# pg-leaks-dev-shm: each killed PostgreSQL left its files in /dev/shm

**Fixed.**

**How it showed.** Each kill during a parallel hash join left 53 MiB. The example also kills servers in its ordinary work.

**The cause.** A server that starts finds its predecessor's files by way of the old System V segment. The example removes that segment itself, once it has read what was acknowledged.

**The fix.** `free` in `memory.go` does as the server would. The segment's header names a file that lists the others. Those go first, then the list, then the segment, so a crash half way loses nothing.

To leave the segment for the next server would not do: its filter forbids the removal, and a clone has another key. To remove every file that no process maps could hit another server's.

**The test.** `TestAcceptancePostgresFreesTheDynamicMemoryOfAKilledServer`.

**What is left.** If the segment goes unread, as by `ipcrm`, the files stay, as they do under a stock server.
