# tilde-in-the-configuration: `data-dir: ~/tenure` made a folder named `~`

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** The server kept its data under the working directory, with no warning.

**Cause.** Only a shell reads `~`, and not in a file, in a unit's variable, or after `=`.

**Fix.** Every flag that takes a path reads `~/` as the home folder. `~user` is refused. So is a path that already exists under a folder named `~`, since the server would otherwise start without its data.

**Test.** `TestATildeIsTheHomeFolderInAFileAVariableAndAFlag` in `verify/e2e`.

**Cost.** Whoever has such a folder must write `./~`.
