# killed-recover-stops-the-server: what root's `recover` left behind kept the server from starting

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** Root ran `recover`, and its terminal hung up. The server, started as its own user, then stopped with "permission denied".

**Cause.** The working copy of the state is in `scratch/`, which a start empties, and its folder was root's.

**Fix.** Its folders are given to the owner of the data directory as they are made. We did not move the copy elsewhere, since it is made of hard links. It costs nothing.

**Test.** `TestTheServersUserCanDeleteWhatRootsRecoveryLeaves`.
