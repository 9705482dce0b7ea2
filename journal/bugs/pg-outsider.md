# pg-outsider: any node of the fleet could replace the database

**Fixed.** A node follows only a holder whose address is one of its peers', so an outsider changes no data. With [prefixes in certificates](../serving/teams.md) it cannot take the lease either. Found by a reviewer of `e249da6`.

A machine outside the charter stood for the shard with the highest position. The members logged in to it, believed the charter that it had copied, cloned it, and ran its `restore_command`.
The charter's addresses were compared with a node's own flags, and never with the holder's.

`TestAcceptancePostgresFollowsNoOutsider` shows it. It costs nothing. A node whose certificate is for all shards can still hold the lease or overwrite the charter. That stops commits, and the members log why; it changes no data.

**Why the rest had no fix in the example.** To Tenure the outsider is the same as a member: it has a node's certificate, and registers, stands and renews as they do. So any rule that refuses it must be told who the members are, by somebody
whom an outsider cannot pass for. The charter will not do, since the first holder writes it and any holder can overwrite it. The members can revoke nothing, and if they could, so could the outsider.
So the operator says it, with `--prefix`. `TestAcceptancePostgresCannotBeKeptUnledByAnOutsider` shows that. It ran in plain text while it was expected to fail, and now gives the members and the outsider certificates.
