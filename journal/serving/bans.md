# Bans: cutting off a stolen certificate

**The problem.** A stolen key worked until the authority was replaced, which takes three passes over every machine.

A ban goes by role and name, because that is what an operator knows. The serial number of a stolen certificate is in a file that has just been replaced. A revocation list in a file was not built: it must be copied to every server, newcomers too.
The list is in the replicated state, and the design is that of `4ef5ed0`. Nobody can ban the certificate that asks. That is checked as the entry is applied, or two operators could ban each other at the same instant.

Four things changed in the port.

- **The list also travels with gossip.** A server that is joining or catching up takes calls and relays them, and with the log alone it let the thief in. The planted bug `bans-only-in-the-log` is that design.
  Having the leader check each relayed call's certificate would have cost the hot path. Each gossip has only the list's revision, and the list goes to a server that is behind. For that the limit fell from 4,096 bans to 1,024.
- **A server that is retired, or knows no leader, fetches nothing for the status page.** It does that under its own certificate, and may have missed a ban.
- **A mistyped name is an error.** It was a warning, and only for nodes. Readers and operators are not in the state, so each server remembers the names that have called it.
- **A certificate begins at least a second after the one that it replaces.** `--older-than` goes by that second, and would have spared an old certificate of the same second.

A backup has the bans in its header. Its format's number is unchanged, so an older program restores it without them.

**Measured,** with three servers on loopback on a crowded machine, and 30 sessions of the thief's at each. In seven runs the last session was closed 55 to 83 ms after `tenure certs ban` was started.
A banned `tenure hold` tried again about five times a second, and cost each server one line of log in 10 s. A call in a session costs nothing, since the list is consulted only when a session opens or the list changes.

**Backups** have a role of their own. To let every reader of all shards take them would have widened the certificates that routers already have.

## Servers

At first a server could not be banned, for two reasons: servers shared one certificate, so a ban could stop the cluster with no way to lift it; and a spare has no list.

- **The server that takes the call asks each voter for its certificate,** by a new handshake, and refuses a ban that would leave no majority. The log cannot judge that, since certificates change without it.
  To gossip them would have let the leader judge, at the cost of a new field. A session cannot wait for handshakes, so it may not carry such a ban.
  The check can be overtaken, as by a failure a moment later. That is not final, since a certificate with another name is taken up within a second, and needs no majority.
- **A link checks the list at each read and write.** Links are outside the callers' ledger, and a snapshot's connection has no pulse at which to look. One wrapper covers both directions and all three. Its cost, a read lock and a search, was not measured.
- **A server's name is not tied to its certificate's.** That would have broken every cluster that shares one, and taken away the way out above.

Nodes and spares still believe a banned server. To tell nodes, the list would have to be signed, or a banned server could lift its own ban. The manual states that limit.
