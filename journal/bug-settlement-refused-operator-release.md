# A settlement refused the release of a lost grant of the operator

**Found by** a model that tested the operator's tools on real processes.

**Symptom.** After `--assume-sold`, a refund went to an id of the operator, who released it. A second loss took both. The settlement from the complete file demanded that id's grant, which nobody had sent.

**Cause.** The import of the refund creates that grant. A dry run keeps its changes for one request, so the release found it only if both were in the same one, in that order.

**Fix.** If the file has such an id, a first dry run reports which import creates it. Its calls then follow that import in the same request.

**Test.** `TestSettlementImportsTheReleaseOfALostGrantOfTheOperator`.
