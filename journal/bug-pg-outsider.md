# pg-outsider: any node of the fleet could replace the database

**Fixed.** A node follows only a holder whose address is one of its peers'.

A machine outside the charter stood for the shard with the highest position. The members logged in to it, believed the charter that it had copied, cloned it, and ran its `restore_command`.
The charter's addresses were compared with a node's own flags, and never with the holder's.

`TestAcceptancePostgresFollowsNoOutsider` shows it. It costs nothing. An outsider can still hold the lease or overwrite the charter, since Tenure lets any node stand for any shard. That stops commits, and the members log why; it changes no data.
