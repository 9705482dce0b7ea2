# pg-apply-delay: with `recovery_min_apply_delay`, no standby could seal

**Fixed.** The setting is on the command line, as zero.

Found by a tester who had not written the code, by reading. A seal replays all the WAL that a node has, and so waited for the delay. The same reader saw that with `dynamic_shared_memory_type = sysv` the seccomp filter would keep
every parallel query's segment for ever, so that is now always `posix`.

`TestAcceptancePostgresTakesNoSettingThatWouldStopAFailoverOrLeakMemory` fails without either. The cost is that none of the three can be a delayed standby.
