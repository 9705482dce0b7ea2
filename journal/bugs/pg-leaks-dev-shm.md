# pg-leaks-dev-shm: each killed PostgreSQL left its files in /dev/shm

**Fixed.**

**How it showed.** Each kill during a parallel hash join left 53 MiB. The example also kills servers in its ordinary work.

**The cause.** A server that starts finds its predecessor's files by way of the old System V segment. The example removes that segment itself, once it has read what was acknowledged.

**The fix.** `free` in `memory.go` does as the server would. The segment's header names a file that lists the others. Those go first, then the list, then the segment, so a crash half way loses nothing.

To leave the segment for the next server would not do: its filter forbids the removal, and a clone has another key. To remove every file that no process maps could hit another server's.

**The test.** `TestAcceptancePostgresFreesTheDynamicMemoryOfAKilledServer`.

**What is left.** If the segment goes unread, as by `ipcrm`, the files stay, as they do under a stock server.

**A false alarm.** A check that counted every file which no process maps still found 1 MiB in most runs. That file was 0.1 to 0.4 s old, and a running server listed it: it holds statistics, and is mapped only while there is a session.
Leaving out what a running server lists, the old code leaves 160 MiB after three kills, and the new code none in four runs.
New databases now get `min_dynamic_shared_memory = 4MB`, which keeps the statistics in the main segment, so an idle server has no such file. The plain check then found nothing in four runs of four.
