# stray-word-is-a-shard: a word that was meant for a flag became a shard

**Fixed.** Found by a model that tested e5991674.

**How it showed.** Three replicas ran `tenure hold --fenced true orders`, or `--servers A B C orders`. At the first failover `orders` went to one and `true` to another. Both databases led for up to 0.17 s, and then neither. `--stop-is-final false` turned that flag on.

**Cause.** A switch takes no separate value, and a list only one word. The rest were arguments, and any word is a shard's name.

**Fix.** Every command refuses `true`, `false`, `yes`, `no`, `on` or `off` just after a switch. `hold` refuses a word just after `--servers` that looks like one more server. A shard that really has such a name goes after `--`.
Unlike bare names, as in `--servers alpha beta orders`, still cannot be told from two shards. To require `--` always would have stopped every unit that follows the manual.

**Test.** `TestAWordThatWasMeantForAFlagIsNotTakenForAShard` in `internal/cli`.

**Cost.** A few command lines that were right now need `--`.

A tester of the fix added `--fenced 0 orders`, and a host with port 7400 after a list. Both are now refused.
