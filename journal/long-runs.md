# A run of hours

No run had lasted more than six minutes, so nothing showed whether memory, disks or goroutines creep. Three things stood in the way of two hours.

## The record

Harrowgate makes 70,000 requests a second, and a journal takes 80 bytes for each. That is 40 GB in two hours, and thinning began only at the end, by reading all of it into memory.

| option | why not |
|---|---|
| A campaign of short runs | Each starts new servers, so nothing has time to creep |
| Record only waits, as histograms | Two hours of faults with nobody looking for two holders |
| Each worker thins its own journal | Sorting a million requests in a process whose lateness makes the run void |
| **The lab thins the journals from outside** | Chosen |

Only the last was built. A journal is a file of segments, and nobody writes a segment again once all of its requests have ended. So every three minutes the lab reads those, packs what the usual thinning keeps,
and punches them out of the file. A hole reads as slots that were never used, which the reader already allowed for. The workers know nothing of it, and a killed one still loses nothing.

The memory is not strictly bounded. What is kept grows, and so do the notes, and the judge reads it all. A rehearsal of 400 s at a tenth of the size, on three shared cores, kept 265,000 of 2.8 million requests,
and its largest process had 289 MB. Slow requests are always kept, so a less crowded machine should keep fewer. A harvest takes some seconds of a core, which on those three showed in the waits.

## Servers that are replaced hide a leak

With a reshape every five minutes, a server chosen at random lives for about ten. So `s1` stays a voter, and is paused and cut off but never killed. The other six names are used again, or the disks of
removed servers would come to 100 GB.

## Nodes and shards that come and go

The judge numbers nodes and shards from the plan, and knows of no deletion. Visitors are therefore real clients beside the fleet, outside the record, and are only required to come and to go.
The servers forget after one ttl in such a run, so nodes of the fleet that are away for longer are forgotten too, and those are judged.

Two rehearsals at a tenth of the size passed: 400 s in plain text, and 270 s with mutual TLS and nodes away for up to 18 s. None was made at the full size.
