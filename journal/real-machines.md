# The large fleet on real machines

## The questions

1. **Is a lost zone led again in 6 s with 20,000 nodes, TLS, five servers of eight cores and a real network?** On one machine of 32 cores the servers have four cores each, share one disk, and leave the fleet
   eight cores, which it fills. So whole runs there are void, and none has a network that queues. The smallest cluster that answers this has six hosts of eight cores, and eight machines of four for the fleet.
2. **Does a fleet still fill one server's link,** as it did on 400 and 600 machines? Nineteen machines did not predict that, so the smallest cluster that answers it has 400.
3. **Does the rule for restarts bear power cuts that drop unsynced writes,** under the brief's load? One machine can only imitate those. Three hosts and twelve machines for the fleet answer that, and show whether the last two servers share a fleet.
