# refused-retire-takes-effect: a retirement was refused, and made

**Fixed.** Found by a model that tested e5991674.

**How it showed.** During a transfer the only copy of a call was told `NOT_LEADER`, and its shard was retired.

**Cause.** The handler commits the retirement and then deletes the keys. It passed on a refusal of the second step as it was.

**Fix.** A refusal after the first step becomes `OUTCOME_UNKNOWN`.

**Test.** `TestARetireThatIsRefusedHasHadNoEffect` in `verify/e2e`.

**Cost.** None was found.
