# refusal-names-another-teams-node: a refusal told one team of another team's node

**Fixed.** Found by a model tester, on the real programs of 699a9561.

**How it showed.** A reader with one team's prefix asked `lease/find` for the node `payroll-1`. It was told that there is a `Payroll-1`, which was another team's.

**Cause.** The hint about another spelling was added without asking whether the caller may see that node.

**Fix.** Only a caller that may see every shard gets the hint. A registration is still refused for a name that differs only in case, since teams share the names of nodes.

**Cost.** A team gets no hint for its own nodes.

**Test.** `TestOnlyACallerThatSeesAllIsToldOfAnotherSpelling` in `internal/core/orders`. The tester's script passes.
