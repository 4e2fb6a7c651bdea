# The dashboard showed a parser's error for a balancer's `502`

**Found by** a model that reviewed the dashboard in a browser.

**Symptom.** The banner said "Unexpected token '<'".

**Cause.** The page parsed every error response as a problem document.

**Fix.** It states the status of a response with any other content type, and treats the request's outcome as unknown.

**Test.** The browser test "states the status of a load balancer's error page" fails without the fix.
