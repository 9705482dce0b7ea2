# Glossary

This was a page of the manual, and is kept whole as it stood at `404742ec`, for its details. [The manual](../../docs/design/glossary.md) has the present state.

Where Raft or the field has a word, Tenure uses it: *leader*, *term*, *learner*, *pre-vote*, *joint consensus*, *ReadIndex*, *leadership transfer*,
*snapshot*, *lease*, *fencing token*, *backpressure*, *idempotent*. These are its own.

## Nodes and leases

| word | meaning |
|---|---|
| node | a database process. A *server* is one of Tenure's |
| incarnation | one process of a node. Registering again supersedes the last, unless that is live |
| holder | the node that has a shard's lease. A shard that no node is acting on is *unled*; one with no lease is *vacant* |
| token | the number of a grant. Each grant has a higher one, and a renewal keeps it |
| revision | how many commands the cluster has applied. Tokens and incarnations are revisions |
| stamp | a digest of the cluster's history, which answers carry and nodes send back |
| epoch, of a cluster | the number from which configurations and terms go on once a loss of history has been accepted |
| parted | said of two servers that have committed different histories. They take nothing from each other |
| barred | of a node: refused because the cluster lacks history that it was told of, until an operator accepts the loss |
| stand, candidacy | a node stands for the shards that it could lead |
| kept | of a candidacy: it has ended with its incarnation and counts for nothing, but the next can *confirm* it by a digest |
| unconfirmed | of a node: it has registered after a silence, and has yet to stand. Its shards show it as a candidate that is not live |
| canvass, bid | the leader asks a vacant shard's candidates for their replication positions, and each answers with a bid |
| invitation, accept | the leader offers the shard to the best, and grants it when that accepts |
| auction, roster, offer | a plain vacancy, which the furthest candidate wins; the notice that asks a node about many; and its answer, which is also an accept |
| sounding | a canvass of a move's target, or of the other candidates of a drained node's shard, before the holder is asked to yield |
| position | a replica's *epoch*, which is the last token that its data holds, and its *offset*. A *bare* number has no epoch, and an *ordered* one never forks |
| known position, final | the position that the next holder must reach; said of it when the last holder stopped there |
| quorum, member | a shard's word that every confirmed write is on k of n nodes; one of those nodes |
| mark | the bare number up to which a replica that missed a failover is known to have the shard's history |
| probe | a canvass of a shard's own holder, by which the leader keeps the known position for a `max_lag` or a quorum |
| spent, restless | a candidate that has had its tries with a shard, and a shard that keeps changing hands |
| question | what a follower asks the leader for all the reads that it has gathered. The answer is an index of the log, at which it may look them up |
| router | a program that keeps the map from shards to their holders, by a *watch* |
| yield | the leader asks a holder to release. That takes no lease away |
| notice | a canvass, an invitation or a request to yield. It gives no rights |
| revoke | to renew a lease no more. Its token is stale at once, and the shard falls vacant when the ttl has been waited out |
| sponsor, berth | a node whose promise lets a lease last through an outage, and the number in a locked file by which it is known |
| retract, round | a sponsor ceases to promise a holder anything; the revision at which the leader asks for that |
| withhold | to answer a heartbeat for all but some leases, which are about to end or be revoked. The holder does not count that answer for them |
| late | a node whose leases lapse, or would, for want of an answer in time. One that stays so has them revoked |
| handover | a change of holder that was planned: the holder yields, and a successor is granted the shard |
| rebalance | to hand shards over until each is with a candidate that ranks highest, and each node has its *share* |
| drain | to have a node yield all its shards, and be offered none that another will take |
| pause, pin | for a time, no shard of a prefix goes to another node. Such a shard, while vacant, is *pinned* to its last holder |
| retire, forget | to have a shard granted no more and delete its metadata; to remove a dead node's name |
| lapse | a lease's time runs out by the holder's own count. It may *resume* if the leader has not *expired* it |
| spend | a holder gives up a token for good, before it sends the release |
| margin | how long a holder needs to stop leading. It is told that long before its lease ends, and *overruns* if it has not stopped by then |
| coroner, will | a small process that releases a node's leases when the node's own has died; and what it needs to know for that |
| reign | under `tenure hold`, the time from one promotion of a database to its demotion |
| brand | what every process of one promotion inherits, and is found by if its promoter dies |
| stray | a demote or stop hook that was given up on, and has not ended |
| evict | to end the incarnation of a silent node that has no lease, or to *forget* it altogether, when the table has no room for another |
| share | the most leases, and the most candidacies, that one node may have |
| room | what a server's disk has left for puts, beyond its *reserve* and a second copy of its state |
| orphan | a lease whose holder never heard of its grant, or whose release was refused |
| remind | the leader logs how long the leases that cannot be renewed have left, for a server that has lost count |
| suspect, clear | the leader logs that a node has fallen silent, so that elections do not prolong its leases; and takes that back |
| glance | all that the choice of a holder needs to know of a node, in one cache line |
| warning | what a leader commits before it suspects a node or expires its leases, so that no successor renews them in its interim. A clearing lifts it |
| embargo | after a restore or an accepted loss, nothing is granted until the earlier leases must have ended |

## Servers

| word | meaning |
|---|---|
| replica | one server's deciding code. A *host* runs it, with disks and a network |
| in office | a leader that has applied an entry of its own term, and so may answer any call |
| interim | the time from an election until the leader is in office. It answers only renewals |
| poll | a majority's word that a leader in its interim still leads: a ReadIndex without the index |
| configuration | a numbered set of voters and learners |
| reshape | a change from one set of voters to another. A *repair* is one that the leader begins, for a voter that has lost its data |
| barrier | an empty step of a reshape. Whoever stores it knows that the step before is committed |
| spare | a server with an empty directory, waiting to be named |
| healing | the replacement of a dead voter by a spare that an operator has named in advance. It then *rests* for a set time |
| build, version | a program; and the formats that a cluster's servers write and send. A build knows one version, or two adjacent ones |
| stage | where a server is in its life: spare, joining, verifying, member, retired |
| high-water mark | the most that one server has known another's disk to hold |
| quarantine | a server sets aside a disk that cannot be trusted, and takes a new id |
| seat | a server's place in majorities. The log says which of its runs has it |
| abandoned | the end of a term that its leader, having stepped down, says that it never committed; no census waits for it |
| census | a question to all the voters, whose answers say which runs count when the seated ones cannot commit |
| heir | a run that began with the answer of another to a census, and so has forgotten nothing of that forebear |
| witness | a count of the log's writes, kept in the machine's memory, by which a run outlives a restart of the process |
| run | a stretch of a server's life in which it has provably forgotten nothing. A reboot ends it |
| gossip | what servers tell each other beside Raft, twenty times a second |
| in touch | heard within the election timeout, and hearing us too |
| pulse | a sign of life that a server's links give whatever its loop is doing |
| slices | how a process runs under a CPU quota: for a while, and then not at all |
| back | to give a server our pre-vote, or to be content with it as leader. Each server backs at most one |
| accuse | to stop backing a server that is silent or gets nothing done. It goes last in *turn*, the order in which servers are backed |
| choked | kept from a majority by links that lose large packets, as the servers' probes show |
| outclassed | slow, beside a majority that is four times quicker. Leadership is not transferred to such a server |
| commit hint | word that a configuration entry is committed |
| relay | a follower passes its sessions' calls to the leader |
| home | one of the two voters to which a node keeps a session |
| ping, hedge | a heartbeat, or a read that only the leader can answer, by which a node times a session; to send a late one by another session too |
| beaten | of a session: so much later with its pings than another that the node's calls leave it |
| laden | of a session: it carries large reads or writes, so renewals go by another |
| vector | the renewals that a relay sends together, or the leader's answers to them |
| seconded | of a relayed call: its relay and the leader are a majority, so it needs no ReadIndex round |
| caller | a certificate's role and name, on however many connections. It has a *share* of each server's open calls and memory, and a *pace* at which it may cost time |
| prefix | the start of the names of the shards that a certificate is for |
| ban | an operator's order that servers refuse the certificates of one role and name |
| baton | the right to take a turn of a server's loop, which one goroutine has at a time |
| inbox | where calls wait for a server's loop, by class and then by caller |
| the log's window | how much of each sort of call a leader may have proposed and not yet stored |
| echo | a clock reading that one server's pulses carry to another and back, to find a queue in the network |
| credit | what a server lets each session send: a *gap* between messages, and a *window* of open reads and writes |

## etcd's API

| | |
|---|---|
| keyspace | the keys, leases and events of etcd's API. It has revisions of its own, and nothing to do with shards |
| door | the part of a server that takes that API's calls. A *guest* is one connection to it |
| passage | a session that a door's calls share, so that the scheduler takes them for one caller |
| effort | how much work a call to the keyspace may be: light, medium or heavy |
| lapse | the command that ends a keyspace's lease which has run out |
