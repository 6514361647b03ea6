# Ages of request IDs from the servers' uptimes

Release 0.8.0 replaced this design with [held serials](request-chunks.md#expiry).

**Decision:** a request table stores the members' uptimes at one of its times. Each writer shifts the table's times so that their ages equal what b+1 uptimes prove.

## The problem

The fault model allows any wall clock, but [the median of the servers' clocks](bugs/server-clocks-expire-request-ids.md) could expire an ID early. The options were compared on paper.

| Option | Against |
|---|---|
| The lower of the servers' and the writer's time | One NTP source moves both. It is the fallback while most servers run cde44df9. |
| Each server hides its recent forward steps | It forgets them at a restart. A group whose halves differ for long still moves the median, without any step. |
| A time for each record in each server's memory | It grows with the records, and a restart loses it. |
| A new table format | Clients of cde44df9 could not read it during an upgrade. |
| **A stamp, encoded as a group of evicted requests** | About 100 bytes. cde44df9 keeps the group like any other, and drops it when it expires. |

## Details that matter

- The monotonic reading that orders batches cannot serve. It counts forward steps of the wall clock, so that a paused machine proves no false order.
- The (b+1)th highest of the members' intervals is biased upward by the spread of their replies. At 100 writes a second that would add up, so a stamp lasts 10 s, and each new one gives up the duration of its Prepare.
- A restarted member proves only its uptime. A stamp is replaced whenever fewer than b+1 members show that it is recent. A later and better proof would otherwise age the entries that were added meanwhile.
- A membership change moves other servers to a member's index, and they have long uptimes. So a member with another run ID proves its uptime only within the stamp's epoch.
  The first design bounded that vote by the members' and the writer's wall clocks, and used the same two for a table without a stamp. That was wrong, because they [step together](bugs/server-clocks-expire-request-ids.md).
- A client of cde44df9 keeps the stamp, and dates its entries by its own clock. The stamp therefore names the last entry that it covers, and only later ones are shifted by the members' lead.
  Shifting all of them would let nothing expire while both releases take turns.
- A breached client can forge a stamp by which nothing ages. A writer therefore stores a shifted table that has evicted requests before it lets that table refuse its request.

## Readings from different times

The first design bounded a reading's age by the duration of its Prepare. That was wrong, because [the writer's clock can stand still](bugs/early-clock-readings-expire-request-ids.md).
An early reading in a stamp proves the suspension a second time. So a member's new reading is at least its old one plus the time by which the ages have grown. A reading that is too high only delays an expiry.

| Option | Why not |
|---|---|
| Omit the readings that do not look simultaneous. | It was built, and [left tables without a stamp](bugs/writes-drop-the-stamp.md). |
| Raise the readings of members outside the old stamp too. | After a restart they would prove nothing for a whole interval between two writes, so FHIR tags would outlast their 15 minutes. |
| Raise them by the lag of their wall clocks. | The same would happen whenever the clocks differ. |

## What remains

Clients of cde44df9 expire entries by their own clocks, so the encoded times have [an offset](bugs/earlier-release-expires-ids-that-slow-servers-dated.md).
