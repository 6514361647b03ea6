# Deleting the write protocol of release 0.4.0

Release 0.5.0 is the last one with both protocols. Later ones keep only what opens the data of earlier releases.

## Before the activation, the cluster serves only reads

| Option | Result |
|---|---|
| Refuse to open the data | An administrator who skipped 0.5.0 would need that release to read anything. |
| Activate ballots at the first start | The map needs the administrator's signature, and the step cannot be undone. |
| Serve reads, and refuse writes until `cluster finish-upgrade` | Chosen. |

No special rule refuses the writes on a server: it has no floors, so it answers Query and Prepare as it does after any restart. The client only replaces the timeout by an error that names the command.
Servers still admit versions of the zero ballot, because a read must be able to write back an interrupted write.

`settle`, `recover` and `cluster apply` write in ballots, so they refuse to run. An undecided record or a lost server must therefore not block `finish-upgrade`, which now needs only a write quorum of each group.
It no longer sets the first floors itself: that saved a pause in the writes, and no write runs before it now. The agents set them as after a restart.

## Requests of release 0.5.0 before its activation

Under a map without ballots, agents of 0.5.0 mark an old disk in a variant of Status, and `recover` uses variants of Remove and Activate.
A server of this release treats those forms as malformed or invalid. Ignoring them would let an agent believe in a mark that was never set.

## Repair needs no `InspectRecord` or `FenceRecord`

Those were planned to hide the auxiliary registers from repair. Agents no longer complete open proposals, and `settle` only replaces an undecided register with an empty log, which `protocol/auxiliary` supplies.

## Evidence that went with the registers

A promise register on a surviving server showed `recover` that a conditional write had been lost, and left the record undecided. Promises in ballots are in memory, so `recover` reports such a record as "may be stale", as it does after a lost plain write.
