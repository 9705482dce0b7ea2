# data-limit-stops-a-start: a server did not start under a limit on its data segment

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** Under `ulimit -d 1000000` it died at once, out of memory.

**Cause.** To get huge pages, a server grows its heap by up to 2 GiB that it never touches. Those count towards the limit.

**Fix.** It does without that under any limit on its data or its address space.

**Test.** `TestNothingIsAllocatedUnderALimitOnMemory` in `internal/process/hugepages`.

**Cost.** Such a server has huge pages only if the kernel gives them unasked.
