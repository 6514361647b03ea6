# Schedules for calls that follow a failed write

**Decision:** two of thirteen seeds with ballots from the start begin with a directed schedule, before their random faults.

The simulator had checks for [the unchanged write that skips its ballot](bugs/failed-write-replaces-a-confirmed-value.md) and [the batch ordered by clients' clocks](bugs/client-clocks-expire-and-order-requests.md), but found neither.
Each needs three calls in a fixed order, and a failed one that stays on just the right members.

| Attempt | Result with each bug restored |
|---|---|
| The schedules run among the seed's other faults and operations. | Neither is found in 1,000 seeds. Other writers and crashes derail them. |
| They run first, with only the seed's network, disks, clocks and liars. | The unchanged write fails 9 of its 25 first seeds. The batch fails none, because its delays did not fit the round trip. |
| **That, with delays from a measured write** | The batch fails 4 of its 41 first seeds. |

The mutations `unchanged-value-needs-no-ballot` and `callers-clocks-order-a-batch` restore the bugs, and `maskstore-harness mutate` requires a seed for each.
