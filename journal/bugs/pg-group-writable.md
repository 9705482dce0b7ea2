# pg-group-writable: a change of modes stopped all three PostgreSQL servers for good

**Fixed.**

**How it showed.** After `chmod -R g+rwX` on the three nodes, as Kubernetes' `fsGroup` does, commits stopped and had not returned in 40 s.

**The cause.** The witness takes a change of modes for a copy that has been put back, and restarts the server. PostgreSQL does not start on data that its group may write.

**The fix.** Before each start and each clone, the node takes away the permissions that would be refused (`modes.go`). The data is not all: libpq ignores a password file that the group may read, and it and the server refuse such a key.
The README's own unit keeps the password file on the same volume. Nothing outside the node's directory is changed.

We did not teach the witness to overlook a `chmod`. That moves the same time of change that a restore does, so a restore followed by `fsGroup` would pass for the data. The restart stays.

**The test.** `TestAcceptancePostgresOutlivesAVolumeThatIsMadeWritableByItsGroup`. It has a password file, and no keys.
