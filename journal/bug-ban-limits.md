# ban-limits: a server's certificate cannot be banned, and a restore has only the backup's bans

**Open.** Found by a model that read the pages of e5991674.

**No fix was built.** A server's certificate speaks Raft, and a spare has no list of bans to refuse it by. To ban it only as a caller would report a safety that is not there. Servers also share one certificate by default,
so a ban could stop the cluster with no way to lift it. A restore cannot know of a ban that was made after its backup.

**What to do.** Replace the authority if a server's key leaks. Take a backup after each ban.

**The test.** `TestAServersOlderCertificatesCanBeBanned` in `internal/certs`, which is marked.
