# A computed `TTL` of 0 makes a permanent grant

**Found by** a model that tested the Go client. **Still open.**

**Cause.** A `GrantRequest` whose `TTL` was computed as 0, or read from a missing setting, is the same value as one without a `TTL`, which is the documented way to ask for a permanent grant.
No code in the client can tell two equal values apart. Over HTTP, `"ttl_ms": 0` is `400`.

| Option | Verdict |
| --- | --- |
| Make `TTL` a pointer, or require a `Permanent` field | Every existing program's holds would not compile, or its permanent grants would fail |
| A second method, or an option, for holds | It protects no program that makes the mistake |
| Give a `TTL` of 0 a default duration | Every existing permanent grant would expire, and its seats would be sold again |

**Tests.** `TestAssumptionComputedTTLOfZeroMakesAPermanentGrant`. `TestNonzeroTTLNeverMakesAPermanentGrant` shows that no rounding, negative value or overflow turns another `TTL` into 0.
