# etcd-json-drops-unknown-enums: a misspelt comparison ran as another

**Fixed.** Found by a model tester.

**How it showed.** A JSON `Txn` with `"target":"Value"` ran as a comparison of the version with zero, and succeeded on an absent key. etcd refuses it.

**The cause.** The decoder passes over unknown fields, as Patroni needs, and with them over unknown names of enums.

**The fix.** A request is first decoded strictly. If that fails it is decoded as before, and its enums are checked at every depth.

**The cost.** A request with an unknown field is parsed three times, and charged twice.

**Test.** `TestEtcdsJSONMayHaveAnUnknownFieldButNoUnknownValue` in `internal/server/api`.
