# import-again-undoes-a-delete: a repeated import brought back keys that clients had deleted

**Fixed.** Found by a model tester.

**How it showed.** After an import, clients deleted a job and released a lock in Tenure. The same command, without `--overwrite`, brought both back.

**The cause.** A missing key passed for one that an interrupted import had yet to write.

**The fix.** An import that finishes leaves a second note beside the one that watches go by. A later import asks for those notes, and needs `--overwrite` to create a key that a finished one may have brought.
A marker among the keys would have been seen by clients. To go by gaps in the order of creation would have missed the last keys.

**The cost.** A key whose lease has ended in Tenure looks the same as a lock that was released, so it needs `--overwrite` too. An import that an older release finished has no such note, and an older server gives none.

**Test.** `TestAnImportThatIsRepeatedUndoesNoDelete` in `verify/e2e`.
