# nameless-aside-still-awaited: data with no identity was one configuration short

**Fixed.** No release had it. Found by a model that tested the fix which had brought it.

**How it showed.** A reshape ended, all lost power, and one server came back with a damaged identity. The others waited for it.

**Cause.** The first cure of [seat-counts-as-a-configuration](seat-counts-as-a-configuration.md) replayed only configuration entries. A barrier is not one, so `LEAVE` applied to nothing.

**Fix.** Each step names the configuration that it starts from, so the last step alone gives the number. If that one step came to nothing the number is too high, and the others wait, which is the safe side.

**Test.** `TestAnAsideSaysWhichConfigurationItKnewThoughItsIdentityIsDamaged` has a whole reshape.
