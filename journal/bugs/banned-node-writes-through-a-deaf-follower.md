# banned-node-writes-through-a-deaf-follower: a follower that had not heard of a ban relayed the banned node's writes

**Fixed.** Found by a model that tested e5991674.

**How it showed.** Nothing reached a follower's Raft port. A node that had a session there was banned, and its puts took effect for 3 s more. So did etcd's writes.

**The cause.** Only the server that took a call looked at bans, and most calls did not tell the leader whose they were.

**The fix.** Every call carries its certificate, those of etcd's port too, and the leader checks it against the bans in its state. An interim leader leaves to the desk any node that its state or its log bans.
The log still has a certificate only where applying needs one.

We considered sending only the relay's revision of the bans, and turning away all that comes from a relay which is behind. That is fewer bytes, but it refuses everybody at each ban, and the relay sends the banned calls again once it has heard.

**The tests.** `TestTheLeaderRefusesWhatIsRelayedForABannedCertificate` in `internal/core/replica`, and `TestEveryCallCarriesItsCertificateToTheLeader` in `internal/network/certs`.

**The cost.** Under TLS, about 20 bytes and the certificate's name and prefixes for each relayed call. The time was not measured. A follower of version 8 does not attach them, so the hole is closed only once all servers are upgraded.
