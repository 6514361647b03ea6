# Repeated FHIR writes without a request ID

Standard clients send no request ID, and repeat a request after a 5xx. They must keep working, so a refusal like the 428 of `/v1/records` is no option.

## Creates

**Rule.** Without a request ID, the new resource's ID is a hash of the token's name, the body and the minute. A create first seeks the 31 IDs from 15 minutes before its time to 15 minutes after, in the version of the list that it would replace.

| Option | Result |
|---|---|
| A request ID derived from the token and the body | A record remembers its last four requests for ever, so next month's equal order would be dropped. |
| One ID for each body, and a time limit on `meta.lastUpdated` | Stopping last month's order would start the limit again. |
| **The minute in the ID** | Chosen. It needs no stored state, and no further round trip. |

If the first copy's resource has been edited, the request may be a late copy, or a new order after the first was stopped. A 201 would drop that order silently, so it gets 409.
The gateways' clocks select the IDs. A copy that misses the first one's resource for that reason gets 409 by [its tag](#when-the-whole-list-returns).

## Updates

**Rule.** An update adds the version that it replaces to a list in the Bundle's `meta`. A resource's version is the first of its hash, the hash of that, and so on, which that list lacks.
So an earlier resource that returns has a new version: a late copy gets 412, and a client that reads it can make the same edit again.

| Option | Result |
|---|---|
| The record's version in each `versionId` | Every edit would change the version of every resource of the list. |
| A counter for each entry | A client that drops it would change the versions of unchanged resources. |
| Only a request ID derived from the body | A real second edit after `--take-source` would be refused for as long as the record remembers the first. |
| **The replaced versions** | Chosen. Without them, only the versions of resources that have returned change. |

## When the whole list returns

A revert, a restore or a PUT of an earlier value removes whatever the list says about a write. Only the request table survives that.
Each FHIR write already has an entry there, with a random ID. Its high 40 bits are now a keyed hash of the body and the request ID or token, and the write's function learns whether an unexpired entry has them.
If so, and the list lacks the effect, an update gets 412, and a create without a key 409. This lasts 15 minutes of the servers' time, because the table retains an evicted entry's ID.

A real request ID would not do: the table would answer a copy without the resource that the response needs, and would keep refusing a deliberate second edit for as long as the entry stays.
A false match has a probability of 2⁻³⁰ for each write if the table has 1,024 requests, and of 2⁻²³ if it is full. It causes a refusal. Two copies that draw the same 24 low bits get 504, or the other's equal result.
