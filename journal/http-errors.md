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
