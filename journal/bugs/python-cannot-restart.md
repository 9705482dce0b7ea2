# python-cannot-restart: no Python node could start twice under one name

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** `Node(...)` raised `INVALID: unknown field "kept"` at every start after the first. So did the client that was printed in the manual of `6f57596e`.

**Cause.** Both copied the whole answer to their registration into every request. That answer had gained `kept`, which is left out while it is zero, and JSON refused unknown fields. No test restarted a Python node and looked at the second process.

**Fix.** The package takes only the incarnation. The JSON port passes over a name that some answer has and no request has, unless the request has it as a condition (`internal/server/echoes.go`).

| other ways | why not |
|---|---|
| Mend only the package | copies of the old page stay broken |
| Drop every unknown field, as gRPC does | a misspelt `if_revision` would make a put unconditional |
| Drop every field of any answer | that includes `token`. A renewal that had it in the wrong place would succeed, renew nothing, and make two holders |
| Leave `kept` out of JSON | the next new field would do the same |

**Cost.** A body with such a field is decoded twice, and its caller is charged for both.

**Tests.** `TestARequestThatNeedsAnAnswersNumberTakesTheWholeAnswer` walks every request, and fails if a later field would break such callers. Also `TestAFieldThatMayBeMeantAsAnInstructionIsNoEcho` and `TestAPythonNodeStartsAgainUnderItsName`.
