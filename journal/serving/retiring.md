# Forgetting nodes and retiring shards

**The problem.** A decommissioned database paged for ever. Nothing could delete a shard's metadata, and a node with an old map was at once granted a shard that had been split.

To forget a node is the eviction that a full table already did, at an operator's word. It is refused until the node is silent and has no lease, so it shortens no wait.

## Keeping a retired shard from nodes with old maps

| option | |
|---|---|
| Withdraw its candidacies, and keep nothing, as `4ef5ed0` did | The next node to stand is granted it |
| Refuse only incarnations that began before the retirement | A node that is restarted with its old map is granted it |
| Remember the name, and refuse any stand that has it | The node would lose all its other shards too |
| Remember the name, and drop that one candidacy | Nothing would tell the node to stand again after an undo |
| **Remember the name, keep the candidacies, and grant nothing** | Chosen. `lease get` then also shows who still has the old map |

The last 1,048,576 names are kept. They are stored as the metadata of a shard with no name, so backups carry them with no change of format.

## Deleting the metadata

`4ef5ed0` found that range tombstones cost Pebble quadratic time unless they are flushed, that retires piled up in front of reads, and that one list over them deposed a leader. It mended each. Here there are none:
a call deletes at most 4,096 keys, one by one, and the caller repeats it. So the next page is not asked for until the leader's store has taken the last.

| who finds the keys | |
|---|---|
| Each server's store, by a scan inside the update. It is in the commit "Pause prefixes, retire shards, forget nodes, and remember failovers" | A scan waits for the store's buffer to reach Pebble. Just after a storm that left both followers 1.02 s behind, and the cluster tolerating no failure. On a leader it could have looked like a stalled disk |
| **The leader, as for any list. The log then names them** | Chosen. No update scans. It costs a second round trip for each page, and the keys' bytes in the log |

The storm was an accident. My made-up nodes did not heed `withheld`, so revoking one lease of each lost them all their others. I had taken the lag for the cost of 10,000 seeks, until a profile showed bids.

The keys are listed only after the shards are retired and vacant, so that none can be written in between. Each page is dated, so a late copy deletes nothing of a name that has returned.

**What is left.** A retire that is interrupted leaves some keys until it is run again, and an undo at that point brings the shard back with those. `--force` revokes leases one call at a time.
