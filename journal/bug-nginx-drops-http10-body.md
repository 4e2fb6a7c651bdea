# Behind nginx, an HTTP/1.0 release returned every unit

**Found by** a model that tested the balancers.

**Symptom.** A release of one unit without `Content-Length` released the whole grant, and a conditional cancel ended a paid order.

**Cause.** nginx forwards such a request as HTTP/1.1 without its body, so the node's check cannot see it.

**Fix.** The shipped file refuses it, as a node does.

**Cost.** Operators must copy the change.

**Test.** `TestHTTP10ReleaseWithoutLengthIsRefused`.
