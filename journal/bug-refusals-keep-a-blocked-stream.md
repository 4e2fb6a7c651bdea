# Overload refusals kept a client at a blocked node

**Found by** a model that read the client. It was not reproduced on real processes.

**Symptom.** A Go client or proxy kept its stream to a node whose event loop was blocked, and its calls there got `503 overloaded`.

**Cause.** Such a node fills its limit of calls, and then refuses each further one without its event loop. Every result restarted the timer that closes a stalled stream.

**Fix.** The timer follows one pending call, and an overload refusal of another does not restart it. Ignoring refusals altogether would also close the stream to a healthy node that refuses everything.

**Test.** `TestOverloadRefusalsKeepAStreamOnlyWhileEveryCallEnds` checks both nodes. Its first case was an expected failure.
