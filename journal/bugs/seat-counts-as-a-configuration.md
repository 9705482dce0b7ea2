# seat-counts-as-a-configuration: sound voters waited for one that had set its data aside

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** One server rebooted and got its seat. All then lost power, and another came back with a damaged identity. The two sound voters waited for it until an operator acted.

**Cause.** Data with no identity is taken for a voter's only if it is of the present configuration. Its number was guessed by counting the configuration entries in its log, and a `SEAT` is such an entry but takes no number.

**Fix.** The number is taken from the last step in the log, which names the configuration that it starts from. To replay the steps [was wrong](nameless-aside-still-awaited.md). It costs nothing.

**Test.** `TestAnAsideSaysWhichConfigurationItKnewThoughItsIdentityIsDamaged` now has a `SEAT` and a `RESTED`.
