# import-cannot-be-finished: large values stopped every second run

**Fixed.** Found by a model that tested e5991674.

An import of 400 keys of 40 KB was interrupted. Each later run failed with "the answer would be over 4 MiB".

**The cause.** Tenure was read in fixed pages of 128 keys.

**The fix.** A page that is refused as too large is halved, and one that succeeds is doubled again. Fixed pages of two would always fit, but each page counts all the keys after it, so a large prefix would take hours.

**The test.** `TestAnImportCanBeRepeatedWhateverIsLeftOfTheLast`, in `verify/e2e`.

**The cost.** Among large values every other request is refused.
