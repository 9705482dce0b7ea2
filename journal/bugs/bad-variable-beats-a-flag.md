# bad-variable-beats-a-flag: a bad `TENURE_*` variable was refused though a flag overrode it

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** `TENURE_TIMEOUT=5 tenure health --timeout 1s` was refused for the variable.

**Cause.** The parser reads all variables before it applies any flag.

**Fix.** The variable of a flag that is given is not read. That alone would have let `tenure hold` start with a variable that stopped its watchdog from starting, so what it starts ignores bad variables.

**Test.** `TestABadVariableIsRefusedOnlyIfNoFlagOverridesIt` in `verify/e2e`.

**Cost.** None.
