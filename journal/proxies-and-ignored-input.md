# Proxies, and input that was ignored

## Problem

Several calls succeeded while doing something other than what the caller meant. A proxy's `301` made the client repeat a
write as `GET`. A release with its quantity in the query released everything. A cancel of `u/../victim` released `victim`.

## Which names a proxy rewrites

We granted `victim` and one other id, then cancelled the other, percent-encoded, through nginx 1.22.1 with
`proxy_pass http://node/;`.

| Other id | At `0bc6e99` | Now |
| --- | --- | --- |
| `u/../victim`, `./victim`, `/victim`, `victim/` | `200`, and `victim` is released | Its grant gets `400` |
| `u\..\victim` | Correct | Its grant gets `400` |
| `victim/x`, `u//victim`, `u/%2e%2e/victim` | `404`, no effect | The same |
| `victim` followed by `;x`, `?x`, `#x`, a space or a dot | Correct | The same |

The first plan, to refuse only dot segments, missed `/victim` and `victim/`, whose slashes nginx merges. Backslashes are a
precaution for software that treats them as slashes; none was tested. Refusing every slash would be simpler, but would break
ids such as `gid://shop/Order/1`, which at worst get `404`. One misreading remains: such a proxy turns a read of the pool
`show/audit` or `show/grants` into the audit or export of `show`. It writes nothing, and the Go client detects it.

The check is in the shard, because only the shard knows that a name is new. Batches reach stored ids, but cannot read a
grant or delete a pool. Adding those to batches would have needed a role per item, so the name can go in the query instead.

## Recognising escrowd's responses

| Option | Result |
| --- | --- |
| Only stop following redirects | A sign-in page with `200` still passes for a write |
| Require a header that every node sends | Uniform, but fails behind proxies that filter headers, and against older nodes. Not built |
| Check the status, the content type and a member of the body | Chosen. `204` has no body, so `DeletePool` also reads the pool afterwards |

## Smaller decisions

- A refused confirm is remembered under a key of its own. A flag in the id's record would have changed a stored tuple.
- `GrantRequest.TTL` of 0 still means a permanent grant: Go cannot tell it from an omitted field, and every permanent sale
  omits it. A computed quantity, in contrast, always comes with a release id, so `ID` without `Quantity` can be refused.
- We suspected that a release whose connection closes before its body would release everything. It does not, and a test
  now holds that.
- Our first alert tests saw no rates at all: Debian's `promtool` needs an explicit `interval`. The existing test that
  a healthy cluster raises nothing had none either.
