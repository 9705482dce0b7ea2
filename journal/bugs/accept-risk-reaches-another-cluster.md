# accept-risk-reaches-another-cluster: one cluster's operator accepted a risk for another

**Fixed.** Found by a model that tested e5991674.

**How it showed.** A dead voter's address had gone to a second cluster, whose server there had an old disk. After a power cut, `accept-risk` with a correct list told that server too. Its cluster lost a confirmed key.

**Cause.** The survey asked every address in the configuration, and never compared the cluster of what answered.

**Fix.** The survey reports such an address as gone. `accept-risk` refuses a list that itself leads to two clusters, and names the cluster in each call.

**Test.** `TestASurveyPassesOverAnAddressThatHasGoneToAnotherCluster` in `verify/e2e`.

**Cost.** None was found.
