# The downtime read

## The problem

With a third of the sites down, 7% of the groups have fewer than five members, and clinicians can open none of those records.
[The downtime read](../docs/downtime-read.md) answers from three. Its danger is that somebody takes a stale or empty answer for a current one.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Which version? | The highest that b+1 members have committed | One that b+1 members hold. It covers a lost Commit too, but may be a failed write that never becomes the record's value. |
| Can a program use it by mistake? | It has its own call, result type, route and permission, and no version | A fallback in `Get`, or a flag on it |
| An absent record | Always unavailable | "Not found" if x members prove it. That is correct, but a caller would then need a branch that shows "no allergies" during an outage. |
| The age | The counts of members, and the time of the write. An edit now stores that time in 9 bytes of its envelope, which release 0.7.0 ignores. | The time in the version, which was the first implementation. An edit keeps its base's time, so a record that a conditional write had created showed 1970. |
| Where? | Beside the engine, with single requests | A mode of `register.Read`. It would share plans and hedging, but put branches for a stale result into the code that must never return one. |

The members' replies do not state the size of a committed version that has a pending successor. So the read first asks for a small value, and reserves 4 MiB only if none arrives.
A value above 128 KiB therefore costs a further round.

## Evidence

`TestLastKnownValueIsNeverForgedOrFalselyCurrent` adds downtime reads to the fault phase of the simulator's seeds. With b vouchers it finds a forged value, and with x-1 confirmations a falsely current one.

With 20 of 60 server processes cut off, round trips of 10 ms and 3,000 records, `Get` returned 94.5% of the records within 1 s, and `GetLastKnown` 99.8%.
That is one run of `go test . -run LastKnownCoverage -outage` on four busy cores. A read with three or four members takes the full 500 ms.

An independent check found that a restored value had the time of its restore, so a value from an old backup looked recent. It now has no time, like a value that `settle` has copied during a recovery.
The same check confirmed on real processes that release 0.7.0 reads and edits values with the new time, and shows their authors.

## What remains

- The error gives only the number of members that have answered. Unlike that of `Get`, it does not say that the client's certificate may be revoked.
- The FHIR API's header, and batch reads.
- The gateway's encrypted copy, for a hospital whose own link is cut.
- A restarted server refuses clients until it has caught up, which needs five members. After a power loss of the survivors, the read therefore fails too.
