# start-fills-two-gigabytes: about one start in a hundred took 4 GB of memory

**Fixed.** Such a server started about 2 s late. Under a lower limit on its memory it would have been killed. Found by a model that tested e5991674. It also showed in a run of the lab in which one server of three peaked at 4,307 MB, and the others at 708.

**Cause.** To put its heap on [huge pages](../leases/lost-zone.md), a server allocated one block of 4 GiB, advised the kernel about it and freed it. Fresh pages need no clearing, so that usually touched nothing.
But the block may begin on pages that an earlier collection has freed, and Go's runtime then clears the whole of it. The lab's workers did the same with 2 GiB.

**Fix.** The heap is grown in blocks of 8 MiB, so only a block that meets used pages is cleared. That adds 25 ms to a start, probably for the collections that the growth sets off.

| 300 starts of each, in turn, on two cores of a shared machine | starts over 1 GB | most memory, MB | median start, ms | longest, ms |
|---|--:|--:|--:|--:|
| one block | 4 | 4,133 | 53 | 2,258 |
| blocks of 8 MiB | 0 | 46 | 78 | 119 |

**Test.** `TestTheCoveredHeapIsNotTouchedThoughItBeginsOnUsedPages` in `internal/process/hugepages`.
