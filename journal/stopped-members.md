# A revoked server that is off counts toward every fence

**Rule.** `cluster apply --stopped` signs the entry `stopped/ID/SITE` into the revocation list, for a departing server that is revoked permanently.
The command and the agents then count that server as having confirmed every map.

## Why it is safe

A server that never answers again cannot be told from one that has confirmed the map and then stays silent. Every argument about fences, catch-ups and floors already allows for the latter.
Replacing it with an empty member equals the loss of its disk. Such a step therefore skips the checks that protect a departing member's copies and terms.

The revocation alone is not enough. Three revoked but correct servers that are merely cut off, and two liars, would be the five members that a client without the revocation needs for a stale read.
Only the administrator can know that they are off, as for a server that has moved without its data.

## Choices

| Option | Result |
|---|---|
| New certificates for the same IDs, postdated beyond the cutoff | It needs no change of the protocol, but breaks K5. |
| A field of the map | Every program of an earlier release would have to decode it. |
| **An entry of the revocation list** | It is signed, permanent like the fact, and reaches the agents without a write quorum. Earlier agents ignore it, and never finish the fence. |

The entry names the site too. The ID of a server whose site was revoked may be certified again elsewhere.
`key activate`, `settle` and `recover` do not count stopped servers when they sign a map. They would suspend records, and then wait for a write quorum that only `cluster apply` can restore.

## A wrong guess

The first version refused a group with fewer than x remaining members, and waited for each new member's catch-up. With exactly x, a restart or an unfinished write then stalled the first step for good, in over 30 of 50 seeds.
A stalled step is now left behind while stopped members remain. The group ends in the state of lost disks, which `recover` handles.

`go test ./internal/harness/simulation -run RandomReplacements -stopped-seeds N` stops three to five members beside up to two liars, kills the command and restarts members. Seeds 0 to 1,499 pass.
