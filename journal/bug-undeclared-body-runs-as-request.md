# The body of a rejected request ran as the next one

**Found by** a model that tested clients.

**Symptom.** With `Transfer-Encoding: identity` on a `401`, a `404` or a health check, a release in the body took effect. It needed its own token.

**Cause.** The framing was checked only after routing and authorization.

**Fix.** Every request without a length is checked first, and its connection ends after the response.

**Cost.** One more scan of the header of a request without a body.

**Test.** `TestUndeclaredBodyOfARejectedRequestIsNoRequest`.
