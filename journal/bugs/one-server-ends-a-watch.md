# one-server-ends-a-watch: an answer that is true of one address is taken to be the cluster's

**Fixed.** Both cases came with letting any server serve a watch, and both were found by reading.

**A follower that lacks the changes.** One that has restarted, or installed a snapshot, told a plain watcher `REVISION_GONE`, though the leader had the changes. At `6f57596e` it said `NOT_LEADER`. `Conn.Watch` takes the first to be final,
and it calls the server that led when it last looked. A follower now sends such a watcher to the leader. That is done in the server, since a cure in the client would not reach programs that are already built. A packed watcher asks every server anyway.
The test is `TestAFollowerThatLacksTheChangesSendsAPlainWatcherToTheLeader`.

**Another program at an old address.** After a second's silence a `Router` has tried every address that it knows, its seeds included. If a seed had gone to another gRPC service, its `Unimplemented` ended the `Router` for good.
Now only a refusal by a server can end `Follow`. To try only the configuration's addresses would not do, since those can be as old as the seeds. The test is `TestAnotherProgramAtAnOldAddressDoesNotEndARouter`.
With an outage of 3 s it passed by chance in one run of two, so the outage is 10 s.
