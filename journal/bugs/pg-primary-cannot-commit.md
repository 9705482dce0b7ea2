# pg-primary-cannot-commit: a primary that could not commit kept its lease

**Fixed.** It commits an empty record once a second, and gives way if that waits too long. Found by a reviewer of `e249da6`.

Cut off from both standbys, or with a hung disk, it answered the check hook, which only reads. Commits now resume after 11 to 15 s with a ttl of 2 s.

The hard part is when not to give way (`stall.go`). A node that has lost its data can only be cloned from a primary, so one that left then might leave none for good. It stays while a peer is dead by Tenure's word, refuses connections, or is
being copied or catching up. So a firewall that rejects, and does not drop, still keeps it in office, which is a part of [pg-cut-off-holder](pg-cut-off-holder.md). To look for backends that have waited long would take a long statement for a stall, and miss a write that hangs outside the WAL.

`TestAcceptancePostgresDeposesAPrimaryThatCannotCommit` shows it. It costs a transaction id and a small record each second, so an idle database is never quite idle.
