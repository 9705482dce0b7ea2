# The key of backups

**The problem.** A backup had every team's values as they are stored, and anybody could compute its digest. Backups are the one thing that is meant to be copied off the machines.

**The design.** The command wraps the file in [age](https://age-encryption.org) as it arrives, so nothing in the clear touches the disk. The servers, the protocol and the format inside are unchanged.
The digest is still that of the contents, so founders agree on it as before.

These options were weighed, and none of them was built.

| option | why not |
|---|---|
| The servers encrypt, with a key in their state | The key must outlive the cluster. |
| The backup's machine has only a public key | It could not read the file back, which is how a backup is verified, nor find the revisions that pruning goes by. Its certificate can fetch the contents anyway. |
| A key is made unasked, or taken from the certificates | Nobody would know to keep it, and a renewal would lose it. A backup that cannot be restored is worse than one that can be read. So the key is a step of the installation, and a backup without one warns. |
| A signature beside the encryption | A file that an identity opens can be made only with its recipient, and `certs backup-key` never prints that. So one secret does both jobs, provided that a file in the clear is refused when a key is given. |

**Pruning was the trap.** It counts a file that is no backup as the oldest. An encrypted one looks like that to a run with no key or another key, which would have deleted the best backups first. Such a file is now left, with a warning.
An older program still takes it for damaged, so upgrade every machine that prunes a folder before any of them has a key.

**Not covered.** An old backup that is put in a newer one's place passes. Its revision and date are printed.
