# No false "not found" over HTTP

## Problem

A clinician reads "not found" as "no allergies". The client never reports it without a vote, but an ordinary HTTP stack has several ways
to produce a 404, or to look up a different key, without asking any server. I listed them by following a key from the URL to the client.

| Source | Usual behavior | Here |
|---|---|---|
| A mistyped path, such as `/v1/record/` | 404 | 400 `unknown_route` |
| `http.ServeMux` cleans `a//b` and `a/../b` | A redirect to another key | The handler routes by itself and decodes once |
| An unescaped `?` in a key | The rest becomes a query, and a shorter key is read or overwritten | Any query string gets 400 |
| Invalid UTF-8 in a batch's JSON | `encoding/json` substitutes U+FFFD, so another key is read | The batch gets 400 |
| One key of a batch fails | The key is left out, which looks like absence | Every key has a result with its own status |
| Java's `URLEncoder` writes a space as `+` | Another key | `+` stays `+`, and the Java example converts it |
| A cache between caller and gateway | An old 404 or an old value | `Cache-Control: no-store` on every response |

400 for an unknown path departs from convention. The alternative was 404 with a distinct problem code, but most callers test only the status.
Another server at a wrong URL can still send 404, so the Python and Java examples also check the response's content type.

## Batch responses

Building the whole response first would hold up to 1,000 values of 4 MiB. The handler streams the results in order through a window of 32 reads, which bounds a batch at 32 values.
The status line is therefore sent before the reads finish and is always 200. A connection that breaks leaves invalid JSON, never a shorter valid list.

## Empty values

`maskstore get absent | maskstore put KEY` erased KEY. Two curl commands in a pipeline do the same, with a valid `Content-Length: 0`.

| Option | Result |
|---|---|
| Refuse only in the command line | Compatible, but the same loss stays one interface away. |
| Refuse only if the record is not empty now | Needs a conditional write, and an absent list would still become an empty one. |
| **Refuse without `--allow-empty` or `Maskstore-Allow-Empty: true`** | A program that stores empty values gets an error that names the header. |

Further cases of missing input: `--if-version ""`, an empty `If-None-Match` (valid in RFC 9110, and always true), `--config ""` (which selected the environment's cluster),
and a version file left over from before a failed `get`. All are refused or emptied. A truncated HTTP body was already refused.
Two cannot be seen: a pipe whose writer fails halfway, and curl's omission of a header whose value is empty. The curl example checks its ETag for that reason.

## Conditions

The gateway reads the record, evaluates the headers, and writes on condition that this version is still current; after a conflict it starts again.
Parsing a single ETag would save one read, but would be a second path beside lists, `*` and weak tags, would accept a deleted record's version, which RFC 9110 does not,
and would read the current value outside the [memory budget](gateway-limits.md). RFC 9110 has a server ignore `If-Unmodified-Since` if it keeps no dates. That would be a blind write, so it still gets 501.

## Half-closed connections

net/http cancels a request's context at the end of its input, so a caller that shut down its sending half got 503 or 504, and a disconnect fed a critical alert.
Operations no longer use that context. A batch whose caller has gone starts no further read, and cancels none.
