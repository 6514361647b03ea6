# A merged patient's other chart is marked late

- **ID:** merged-charts. **Promises:** FH4. **Status:** open.
- **Found by:** a model-run developer, as a limit of [the rule](../merged-patients.md).
- **Symptom:** While a `patient-merged` conflict is open, another source or a record interface gives one chart its first entry of a type. The other chart's list reads as empty until the next command of the conflict's source.
- **Cause:** Only that source's ledger has the link. The three types that the FHIR API writes are marked in advance, and so are not affected.
- **Not tried:** Marking all 69 lists of both charts would close it. Every command of the source would then check 138 marks of each merged pair in sequence, and both charts would keep that many empty records.
  A better fix stores the link in the chart's shard, where another source's import can see it.
- **Test:** `TestKnownBugOtherSourcesFirstEntryMarksNoLinkedChart` is expected to fail.
