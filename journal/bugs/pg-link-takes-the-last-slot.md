# pg-link-takes-the-last-slot: a standby could not be copied while another had the last replication slot

**Fixed.** A model tester found it. [A slot for each link](pg-replaced-machine-still-confirms.md) had caused it.

**How it showed.** With one slot free, the first standby took it, and the second one's rebuild failed for good.

**The cause.** `pg_basebackup` makes a temporary slot.

**The fix.** The script copies without one if none is free.

**The cost.** Such a copy relies on `wal_keep_size`.

**The test.** `TestAcceptanceAStandbyIsCopiedThoughAnotherHasTheLastSlot`.
