# A mark that no binding tracks becomes a gap

**Problem.** Import removes a patient's mark only from the lists in that binding's `MarkedKeys`. A list and a binding are separate records, so a recovery or a restore can leave the mark without the key.

**Rule.** The import that ends a source's `restored` conflict reads all lists of each of the source's bindings, and adds every key that has the patient's mark to `MarkedKeys`.

- If the source has exported the list's type, the mark may be that of a lost gap. So it becomes a gap, which only a complete export closes that is at least as new as the source's last one.
- Otherwise only a merge can have set it. Every command renews the marks of open merges, so the import clears it unless one is open.

While the ledger is restored and the operator has not confirmed it, nothing is examined, because the repeated imports may yet reopen a merge.
Until then only a complete export of its type clears a tracked mark, because a surviving binding may have closed a gap that the restored list still has.

| Option | Why not |
|---|---|
| Clear each mark that no binding justifies. | The mark may be the only evidence that the list lacks entries. |
| Examine the lists that the import visits anyway. | A merge marks lists that have no ledger. |
| Read only the source's types and the three that the FHIR API writes. | A merge marks every type, and all of those lists can be lost (s2chart-14). |

An administrator's import that confirms a restored ledger also scans all records. A patient's mark on a type that the source has never exported shows a lost merge, in whichever chart it is.

**Cost.** That import reads 69 lists for each patient, and every record once if it scans. The time was not measured. A list can need a complete export although it lacks nothing.

**Limit.** A merge's marks in a chart without a patient of the source are found only through its conflict or that scan. A mark has only its owner's hash, so the scan cannot tell one of a lost binding from another source's. A mark that an earlier release has left untracked is found only after the next restore that opens that conflict.
