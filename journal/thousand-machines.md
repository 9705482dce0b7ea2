# A thousand machines, and the lost zone with quorums

## The questions

Each was written down before its cluster was started.

1. **Do the commands for 1,000 machines give a verdict, and how long does the state take to load through real links?** Eight cores of one machine could not carry `workloads/machines/brief.yaml`.
   It needs 13 hosts, so the smallest cluster has those, with four cores each, and a few small machines for the fleet.
2. **Does the brief's story pass on 1,000 machines,** with positions and quorums? Nineteen machines did not predict what 400 did to a server's link, and 400 did not predict 500. Thirteen are hosts of eight cores, and the rest have one core and 3 or 6 nodes.
3. **Is a lost zone led again in 4.5 s, and routed in 5, when servers have their own cores and a real network?** On one machine of 32 cores it takes 6.1 and 6.5 s, and the leader's loop is the limit.
   Five hosts of eight cores and 22 machines of four for the fleet: an earlier run with 14 machines was void.
4. **Do real power cuts and a lost majority cost that fleet anything,** with the failsafe? One machine cannot drop unsynced writes. The same machines will do.
