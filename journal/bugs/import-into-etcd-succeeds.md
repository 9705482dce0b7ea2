# import-into-etcd-succeeds: an import whose `--to` led to etcd reported success

**Fixed.** Found by a model that tested 6091f358. e5991674 has it too.

**How it showed.** In plain text, `--to` was another name of the source. The command said that every key was already there, and exited with 0. Tenure had nothing.

**The cause.** Nothing checked that the destination was Tenure.

**The fix.** Before it writes, and in a dry run, the command asks the destination for `AuthStatus`. Every version of Tenure refuses that, and names itself. Besides, a `--to` or an `http://` source with no port is refused; gRPC dialled 443.

To insist that the revision rose would pass at an etcd that others write to. To compare the clusters' ids would pass at a second etcd.

**The tests.** `TestAnImportIntoWhatIsNotTenureIsRefused` and `TestAnImportGuessesNoPort` in `verify/e2e`. The fix costs one call.
