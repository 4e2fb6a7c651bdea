# A revocation changed what a settlement did

**Found by** a model that tested the operator's tools.

**How it showed.** Two sellers had tokens for their own channels. Seller b's cancel of a's order got `503` while the site was lost, and b's token was revoked. The settlement then released a's order.
If a's token was revoked instead, a's lost order was imported as one that b could read and cancel. That second case is not in `121a5fa5`.

**Cause.** A line does not name its sender, so the command infers who can have sent it from the tokens file. That has only the current tokens.

**Fix.** `token revoke` first saves a restricted seller's scope in `tokens.toml.revoked`, and a settlement counts those too. It is a separate file because the previous release rejects another key, and it has no digest, so it can admit nobody.
If that write fails, the token is still revoked.

**Cost.** A line without `channel` stays ambiguous for a channel that was revoked long ago, until its entry is removed.

**Limit.** A token that was deleted in an editor or by `121a5fa5` leaves no entry. The runbook says to add one.

**Test.** `TestSettlementCountsRevokedSellersAsPossibleSenders` failed before. Both reproductions on real processes now pass.

**Review.** A model repeated both reproductions on real nodes, and the first with an entry that it had written as the runbook says. It found no bug.
