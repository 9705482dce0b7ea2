# tilde-in-discovery: `discovery: file:~/list` looked in a folder named `~`

**Fixed.** It was a lead, which a model that tested 6091f358 confirmed.

**How it showed.** A command with that setting found no server, and waited until its time was up.

**The cause.** Only flags that are a whole path had their `~` expanded. No shell expands one after `file:`.

**The fix.** `tenure` treats that path as it does the others. `client.ParseSource` still takes a path as it is, so the PostgreSQL example needs a whole one.

**The test** is `TestATildeIsTheHomeFolderInAListOfServers`.
