# A reference into another chart gets 404

- **IDs:** 0.6 fhir-7, 0.6 reports-10. **Promise:** FH9. **Status:** partly fixed.
- **Found by:** model-run testers of the FHIR API and of public bug reports.
- **Symptom:** A newborn's `Encounter.partOf` names the mother's Encounter. It was served with an ID of the newborn's chart, whose read said that the store has no such Encounter.
- **Cause:** An ID names a chart, and the API assumes that a target is in the chart of the reference.
- **Fix:** If the target has the list's own type and the list lacks it, the reference is served with its source's URL, which names the source's ID. A 404 now speaks only of one chart.
  The read of an absent `Account`, `Coverage`, `Encounter`, `EpisodeOfCare` or `RelatedPerson`, which relatives share, gets 409 `not_in_chart`. That covers the `encounter` of the newborn's Observation.
- **Left:** A reference to any other type, such as the mother's Condition, still gets 404. A request reads one list, which is all that its token may cover, and no record maps a source's IDs to charts.
  Import would have to store the target's chart with each reference, and rewrite it whenever the target arrives or moves.
- **Rejected:** A search could read the chart's lists of the referenced types, and serve the source's URL for a target that they lack. That adds a read and an audit entry for each type,
  and makes a resource's served form depend on the token's scope, which an update's comparison relies on. Answering every unknown ID with another status than 404 would misreport each removed resource, so that a client could keep a removed allergy.
  Import could serve the source's URL for a target that its ledgers have in another chart. But a target can arrive or move after its reference, and no record leads from a target to its references.
- **Tests:** `TestReferenceToAnEntryThatTheListLacksKeepsItsSourcesURL` and `TestReferenceToAnotherTypeInAnotherChartIsNotAbsent` in internal/fhirapi, and `TestFHIRResourceThatPatientsShareIsNotAbsent` in internal/gateway.
  `TestReferenceToAClinicalResourceInAnotherChartIsNotAbsent` is expected to fail.
- **Cost:** A reference to a removed resource of the same type is served with its source's URL too. A removed resource of those five types gets 409 instead of 404.
