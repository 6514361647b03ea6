# Import cannot tell some persons apart

- **ID:** 0.6 listed-2. **Status:** fixed as far as the input has evidence. **Found by:** a model-run review of the manual's limits.
- **Symptom:** A wrong map put two persons into one chart with exit code 0, if the chart had never had a `Patient`, or if both had the same name and birth date.
- **Cause:** Import took missing evidence for agreement, and compared neither `gender` nor identifiers.
- **Fix:** See [the rule](../evidence-of-identity.md), which also has the cost. It also compares a detail that a source first states after the binding (`TestFirstStatementOfADetailIsCompared`).
- **Left:** Two persons whose names and birth dates are equal, and whose gender, `multipleBirth` and identifiers do not differ as the rule defines that. And two persons with one ID under `--shared-patient-ids`, until both have a `Patient`. And any two persons that a `same_as` row joins.
- **Proof that no program notices the first:** Take an export whose patient is the chart's person, and describes that person as the chart's source does. Now let a namesake have those values instead. The files, the map, the flags and the stored state are equal byte for byte, so a program gives both one result.
  Blocking the second blocks the first, whose evidence agrees. Import could compare more members, such as addresses, but those differ for one person too, and twins share them. With shared IDs and no `Patient`, the input has nothing that could contradict the operator.
- **`same_as` has no such proof,** because the duplicate's `Patient` may differ. But the column exists for one person whose descriptions differ, such as an alias with an estimated birth date, and it is the operator's statement about that pair, as a confirmation is. Comparing them would only ask for that statement twice.
- **Test:** `TestSecondSourceJoinsAChartOnlyOnAgreeingEvidence`, `TestMappedPatientJoinsNoChartWithoutAPerson`, `TestFirstPatientOfABoundSourceIsCompared`. `TestKnownBugWrongMapIsUnnoticedForEqualDescriptions` shows the rest.
