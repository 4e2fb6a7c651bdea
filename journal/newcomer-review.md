# A newcomer's review

A model-labelled review, which had only the README, `docs/` and the directory listing. It wrote its answers down, and then compared them with the code and with `tests/runbooktest`.
It did not run the procedures itself.

| Change | Answer from the docs | Result |
| --- | --- | --- |
| A metric of late expiries | A field of `protocol.Counters`, incremented in `allocator` | Right. The metric needs no further code |
| Another refill threshold than 0.25 s | `escrow/broker` | Right, but a search for 250 ms found four other constants and not this one, which is in seconds. The architecture page now names the file |
| A configurable maximum TTL | `cluster/config` and `httpapi/parse.go` | Right, from the file names and not from the docs. It missed the maximum in `api/openapi.yaml` |

| Disaster | Answer from the docs | Result |
| --- | --- | --- |
| A site was restored from volume snapshots | No vouch. `recover --force` once, repeat it without `--force`, and settle with every write since before the oldest snapshot | Right in effect, but it took the runbook's second `--force` for a contradiction of "omit it from any repeat". A pending recovery ignores the flag. The runbook now says which run is meant |
| A site is destroyed | Replace its three machines, start them empty, recover, settle | Right |
| Two of a shard's machines are dead | Replace both, keep the survivor running, recover, settle | Right. That the survivor must run was only in the next section, and that a vouch is refused was not in this one. Both now are |
