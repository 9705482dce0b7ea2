# pg-outsider: any node of the fleet could replace the database

**Partly fixed.** A node follows only a holder whose address is one of its peers', so an outsider changes no data. It can still keep the database from having a primary.

A machine outside the charter stood for the shard with the highest position. The members logged in to it, believed the charter that it had copied, cloned it, and ran its `restore_command`.
The charter's addresses were compared with a node's own flags, and never with the holder's.

`TestAcceptancePostgresFollowsNoOutsider` shows it. It costs nothing. An outsider can still hold the lease or overwrite the charter, since Tenure lets any node stand for any shard. That stops commits, and the members log why; it changes no data.
The members could revoke nothing, and the outsider would only stand again. The cure is for Tenure to know who may stand for a shard, which it has no means to be told. `TestAcceptancePostgresCannotBeKeptUnledByAnOutsider` is expected to fail.
