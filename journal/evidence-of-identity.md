# A second patient joins a chart only on evidence

**Problem.** Lists of titles and particles cannot tell `García López` or `Capt Byron` from a full name ([s1fhir-10](bugs/title-and-family-name-bind-twins.md)). Import also ignored members that tell namesakes apart,
and took a patient map on trust if the chart had no `Patient` ([0.6 listed-2](bugs/import-cannot-tell-some-persons-apart.md)).

**Rule.** Missing evidence gives a conflict. `provesIdentity` decides each new binding to a chart that has a person. Beside an equal name and birth date, it requires both of these:

- A source has said which part of the name is a given name, by `given` or by the comma of `Byron, Ada`. A common identifier will do instead.
- The two `Patient` resources differ neither in `gender`, nor in `multipleBirth`, nor in their identifiers. Identifiers differ if a system is common and no identifier is.

If another source is bound to a chart without a person, only equal patient IDs join it without a confirmation.

A description that differs as a twin from any bound member blocks its patient when that difference first appears, whatever else it matches. An undo takes its run's names back from the binding and the chart.

| Option | Why not |
|---|---|
| Require `given`. | `TestCorrectMapsNeedNoConfirmation` failed: two sources may both write `ONEIL, ANN`. |
| One differing identifier blocks. | Licenses and insurance numbers are renewed. |
| Require a common identifier. | Two hospitals usually have none, so every patient of a second source would need a confirmation. |

**Format.** A stored person has three more fields, which gob adds without a new format: release 0.6.0 ignores and drops them, and zero means unknown. They take up to about 60 bytes, for at most six identifiers.

**Cost.** A source's first export of Patients after the upgrade rewrites their bindings and charts once. A correct map needs a confirmation if both names are plain text, if the sources use one system's URI for different numbers,
or if a source without Patients was first. If that source has no entry left in the chart, [admission](admission-to-a-chart.md) refuses the confirmation until its patient is unbound.

## One comparison of details

The first design compared details in two places, each against some of the chart's descriptions. Testers found a path around each ([s2import-5](bugs/late-patient-of-a-namesake.md), [s2import-12](bugs/chart-without-a-patient-admits-a-namesake.md)).
`hasOtherDetails` now judges every applicant, and every kind of detail that a member states for the first time. A difference from any description blocks, whichever others agree:
each client's entry of the `Patient` record, all entries of one source, each bound member, and each former member with that name and birth date.

A binding accumulates details, so only the record and the export have current ones. Where those are missing, each accumulated value counts.
Storing the current details instead would need an order of the exports for each binding, and a late export would bring back a withdrawn value.

A source may correct a detail that it has stated. Members of release 0.6.0 have no details, so the first export after the upgrade compares their `gender` and `multipleBirth`.
It does not compare their identifiers: two sources that use one system's URI for different numbers would have every common patient blocked.
