# Contradictions in the manual of release 0.6.0

A model-run reader compared the documents at cde44df9, and numbered 35 contradictions. Each was checked again by a search for its two statements.

| IDs | Subject | Resolution |
|---|---|---|
| CON1 | Clients' clocks shorten the 15 minutes of a request ID. | [The product changed](server-clocks.md). |
| CON5 | A repeated FHIR create adds a second resource. | [The product changed](fhir-repetitions.md). The rule of 428 now says which API it covers. |
| Z1, Z3 | Erased data returns, and a `replaced` version has a value. | The product changed ([erasure](erasure-digest.md), [history](history-evidence.md)). The README lists what is open. |
| Z6, CON19 | The dry run of a swap omits a Medication. | Import [refuses a swap](admission-to-a-chart.md) in one command. |
| Z8 | A refill does not yield to clients. | [It does](bulk-copies.md). |
| CON3, Z2 | "No bug is known that loses a write" | That was false, and is gone. The README lists KB9, simulator-22 and the others as bugs. |
| CON10, CON18 | Every operation finishes, and a command ends 2 s after its timeout. | The promises stand. The README lists the bugs that break them. |
| CON2 | A replaced write is only received. | The guarantees now say that a write quorum has stored its replacement. The history is that of a stored write. |
| CON4, CON8, Z12 | Repeat a request without end; an error means no effect. | Errors of the text. Those pages now name the 15 minutes, and the one copy that an error describes. |
| CON6, CON7, CON13, CON16, CON17, CON20 | Forgery beyond b; the order of Updates; mutations; the prefix `absent-`; requests under any map; a deleted incomplete list | Errors of the text, in which the shorter statement omitted a case |
| CON11, Z7 | Waits for a gateway's memory; groups above an owner's limit during a change | The shorter statement now names the case. **The product did not change.** |
| Z4, Z5, Z9, Z11, Z13 | Snapshots; what an archive keeps; the quarantine's two refusals; exit code 6 of `revert`; failed writes | Errors of the text |
| Z14 | A server with an archive reached 278 MiB, where the sizing rule allowed 220. | The rule has a row of 100 MiB for the journal. |
| CON9, CON12, CON14, CON15, Z10, Z15 | Outdated sentences and links | They were gone already. |

The scale and performance pages say which changes of the protocol their figures predate.
