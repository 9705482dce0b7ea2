# pg-renamed-data: a server whose data had been renamed was invisible

**Fixed.** A node knows its server's processes by a descriptor that they inherit. Found by a reviewer of `e249da6`.

After `mv data data.old` a standby was cloned while its old server went on acknowledging, and 200 rows were lost at the next power cut. On a primary, the demote hook found no process and succeeded.
A server was known by its working directory, which follows a rename.

Each process now has the node's file `options` open as descriptor 99, wherever the data goes. To match on the parent of the working directory would miss `mv data /elsewhere`. A clone also refuses to begin while
anything answers at the node's address. `TestAcceptancePostgresStopsAServerWhoseDataIsRenamed` shows it. It costs one more `readlink` for each process when the server is stopped.
