# redis-tls-files-stop-a-standby: a standby followed nobody if its TLS files were newer than what Redis had loaded

**Fixed.** Found by a model tester, on the real programs. [The claim of a login](redis-replaced-machine-still-confirms.md) had caused it, and no release had it.

**How it showed.** New certificates were put on the disk, and the shard was moved before Redis had loaded them. No standby followed, so no write was confirmed.

**Cause.** The driver makes its claim with the files, and any failure of that ended the try. Redis's own link uses what it has loaded, and would have worked.

**The fix.** If either side refuses the other's certificate, the standby follows with no claim, as one does whose key has a password. One that has claimed its login in this reign keeps that password.

**Rejected.** Not to verify the holder would send the password to anybody at its address.

**The cost.** Such a standby does not shut out a machine that it has replaced. If that machine has claimed the login, the standby cannot follow until the files agree, and is shown as behind.

**Test.** `TestAMemberFollowsThoughItsTLSFilesAreNewerThanItsServers` in `internal/database/redis`.
