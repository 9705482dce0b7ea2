# pg-outsider: any node of the fleet could replace the database

**Partly fixed.** A node follows only a holder whose address is one of its peers', so an outsider changes no data. It can still keep the database from having a primary. Found by a reviewer of `e249da6`.

A machine outside the charter stood for the shard with the highest position. The members logged in to it, believed the charter that it had copied, cloned it, and ran its `restore_command`.
The charter's addresses were compared with a node's own flags, and never with the holder's.

`TestAcceptancePostgresFollowsNoOutsider` shows it. It costs nothing. An outsider can still hold the lease or overwrite the charter, since Tenure lets any node stand for any shard. That stops commits, and the members log why; it changes no data.

**Why the rest has no fix here.** To Tenure the outsider is the same as a member: it has a node's certificate, and registers, stands and renews as they do. So any rule that refuses it must be told who the members are, by somebody
whom an outsider cannot pass for. The charter will not do, since the first holder writes it and any holder can overwrite it. The members can revoke nothing, and if they could, so could the outsider.
That leaves a list of candidates for each shard, kept by the operator: a new kind of right, with commands of its own, which is a feature. `TestAcceptancePostgresCannotBeKeptUnledByAnOutsider` is expected to fail.
