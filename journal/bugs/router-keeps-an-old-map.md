# router-keeps-an-old-map: a router keeps the map of a history that has been lost

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Put all servers back to old disks while a `Router` is away, and let the cluster pass the router's revision. It resumes its watch, and keeps holders that the cluster never had. After a restore at other addresses it keeps its last map, and reports only its age.

**Cause.** A watch resumes by a revision, which names no history. Nothing answers at the old addresses.

**A cure to try.** Have a watch resume by a stamp, as a node does. Restart routers after a restore.

**Test.** It has none yet.
