# pids-that-protect-nothing: --pids accepted ids that the kernel would never kill

**Fixed.** Who found it was not recorded.

**How it showed.** A pids hook printed only ids of no process, as from a stale pid file or from a container's own namespace, or the id of a thread. `hold` led without a word, and its [fuse](hold-and-watchdog-gone.md) was tied to nothing.

**The cause.** A process that had ended counted as killed, even if it was the only one named. And `/proc` answers for a thread, which a pipe's signal does not reach.

**The fix.** The hook fails unless it names a process that exists, and if it names a thread. `TestThePidsHookMustNameAProcessThatAFuseWouldKill` shows it. An id that is wrong and happens to be another process's still cannot be told from the right one.

**The cost.** A database whose named processes have all ended loses its lease after three checks, as it should.
