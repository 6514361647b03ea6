# What history and revert may conclude

**Rule.** Missing evidence may weaken a result to uncertain, incomplete, unavailable or conflict. It never changes it to another definite result.
`internal/records/history_evidence.go` draws every conclusion, and `planRevert` uses only those.

| Conclusion | Evidence |
|---|---|
| A version's base took effect | The version took effect, and cannot be stored on another base. That holds for conditional writes, and for all writes under `Patient/`, which read their base. Any other link can only make the history incomplete. |
| A period is covered | An archive says so that has answered every page of the call. |
| A value is not kept | Every listed agent has answered, or an archive says that it is erased. |
| A version is `replaced` | Its writer never tried to store it. Otherwise the writer sets `IsOriginal` beside `IsReplaced`, and the journals record an original. |
| A version precedes the client's | A chain of proven links leads to it, from the current version or from one since whose time the coverage has no gap. The time before `Since` is not covered. |
| A version's time compares with a gap | A running archive has [bounded it](bugs/wrong-server-clocks-misdated-a-version.md) by its own time. |
| A version is to be reverted | The servers' time is at or after `--since`. An archive's time of confirmation is only an upper bound. |

Requiring coverage everywhere would refuse every list that is older than the retention. Requiring links everywhere would refuse a plain `put`, which names no base.

`revert` passes over a version that has its base's value and a new provenance, which only import and restore write. It does not pass over every version with equal bytes, because a clinician's write of the same value is a decision.

`TestMissingEvidenceNeverChangesADefiniteResult` removes facts, values, pages and archives from 10,000 true histories with failed and paused writers. Without the rule for links, coverage, predecessors or times, it failed at the seeds 11, 0, 383 and 89.

**Cost.** Outside `Patient/`, a blind overwrite of a value from before the coverage is a conflict. While a listed agent is down, an unkept value is unavailable instead of 410, and a history with a missing value is incomplete. A call hashes each listed value once more.
