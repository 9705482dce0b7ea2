# pg-single-user-standby: a standby that had been written to by hand could be promoted

**Fixed.** Such a node is cloned, and promises nothing until then. Who found it was not recorded.

`postgres --single` on a stopped standby, which is what PostgreSQL's hint about wraparound says to do, writes other WAL on the same timeline. The node then seemed the furthest ahead in a reign whose commits it lacked.

`pg_control` says whether the data last ran as a standby. If it did not, and the last reign is not the node's own, the data is unknown (`hasWrittenAlone`). What was written by hand is left in `spare/`.
`TestAcceptancePostgresClonesAStandbyThatHasBeenWrittenTo` shows it. It costs nothing.
