# switch-off-a-voter: a reshape could call a server that stayed "safe to switch off"

**Fixed.** Found by a tester who had not written the code, by reading. It was shown by a unit test, and not on real servers.

**How it would show.** A server that advertises no host is wiped, and a reshape names it as `localhost` or by its host's name, where the configuration had its IP. The command ends by saying that the old server of that name may be switched off.

**Cause.** The addresses before and after were compared as strings.

**Fix.** They are resolved, as `replace` already does (`operator.SamePlace`).

**Test.** `TestAServerThatStaysUnderAnotherSpellingIsNotSafeToSwitchOff` in `internal/cli`.

**Cost.** Some lookups of names at the end of the command. Two addresses of one machine that no name joins are still taken for two places.
