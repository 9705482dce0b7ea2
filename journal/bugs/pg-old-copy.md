# pg-old-copy: a standby that was put back from a copy lost acknowledged rows

**Fixed.** A node's promise counts towards a quorum of two only if something outside its disk vouches for the disk. The one case that no witness sees is a bug of its own, named below.
Our own pages had admitted some or all of it, and a reviewer of `e249da6` named it as a broken promise.

A standby was put back from a copy a few seconds old, while the other was behind, and the primary rebooted. The two standbys promised, one was promoted, and the primary was rewound: 200 of 200 rows were on no node.
The argument took it that a node keeps what it has acknowledged, and no code checked that.

| the evidence | why not |
|---|---|
| the inode and birth time of `data/` | exact for `cp` and `tar`, and blind to a snapshot of the device. Kept, as one part |
| a mark for each node in Tenure | the primary writes it some time after the commit, so a snapshot from that interval passes, even across a reboot. One for the whole database was [added later](pg-resumed-memory-image.md) |
| the peers | the one that knows is the one that is lost |
| doubt at every start of the process | exact, but a unit that restarts while the primary is down would need an operator |
| **a witness in `/dev/shm`** | chosen. It has the boot, the directory's identity, and the time of the last stamp in the data |

A node that the witness does not vouch for is in doubt (`witness.go`). It drops its old role, follows only a token that Tenure confirms, and is sure again once it has replayed what the primary then had. Until then a promotion that
involves it needs the promises of all three (`promise.suffices`): a commit is on two nodes, so the furthest of three has it even if one is old.

What remains is [a machine that is restored with its memory](pg-resumed-memory-image.md). [A fresh copy](pg-unstamped-copy.md) and [a copy from before the first primary](pg-founding-copy.md) passed too, at first.

`TestAcceptancePostgresDoesNotCountAnOldCopy` lost a row without the fix. See also `TestTheWitnessTellsAnOldCopy` and `TestAcceptancePostgresComesBackFromAPowerCut`.

Storms with old copies among their faults lost no row; the last twenty, on a starved machine, had 234 faults and 28 copies put back. An earlier one ended with a node that never followed: it had been given [a copy from the middle of a rewind](pg-copy-of-a-rewind.md).

It costs availability. If a machine has rebooted and not caught up, and another is down or empty, nothing is promoted until that returns or the operator removes `doubt`. So a power cut from which only two machines
return needs a person. It also costs five small synced writes a second.
