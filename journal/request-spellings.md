# Spellings of one request

**Decision:** a call stores its request under its own spelling, and looks for all equivalent ones.

## The problem

One request has up to four identities: its ID with or without quotes, and an absence's version with or without `absent-` ([the bug](bugs/copy-with-another-spelling-applies-twice.md)).
Tables have only hashes of them, and copies of one request can reach a gateway before and after its upgrade, in either order.

## Options

| Option | Against |
|---|---|
| One canonical spelling | A copy from before the upgrade is not found. |
| Store the canonical one, and look for all | An old gateway does not find the copy that a new one has stored. |
| Store every spelling | It divides the table's capacity by up to four. |
| **Store the call's own, and look for all** | An announcement needs a second ID. |

Over HTTP, `If-Match: "V"` is false for an absence with the version V, and that conflict gets an entry. A caller who corrects the tag and keeps the ID sends a new request.
So a conflict under another spelling does not count for a request with one expected version. Evaluating such a request again is safe, because it can succeed only once.
