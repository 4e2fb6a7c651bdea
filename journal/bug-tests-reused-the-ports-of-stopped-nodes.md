# A test received another test's dials

**Found by** a model that repeated the tests.

**Symptom.** `TestSlowPeerOfALargeSiteKeepsItsConnectionBehindProxy` counted 2 to 4 dials instead of 0, in 5 of 120 runs in eight concurrent processes.

**Cause.** A parallel test closes 40 listeners and keeps dialing them. The kernel gave their ports to new listeners.

**Fix.** `apitest.Listen` holds one accepted connection until its test ends, which reserves the port. The transport's tests now use it too.

**Test.** `TestPortOfAClosedListenerIsNotReused` failed 20 of 20 runs without the fix, and 0 of 100 with it.
