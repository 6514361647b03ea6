# A second patient joins a chart only on evidence

**Problem.** Lists of titles and particles cannot tell `García López` or `Capt Byron` from a full name ([s1fhir-10](bugs/title-and-family-name-bind-twins.md)). Import also ignored members that tell namesakes apart,
and took a patient map on trust if the chart had no `Patient` ([0.6 listed-2](bugs/import-cannot-tell-some-persons-apart.md)).

**Rule.** Missing evidence gives a conflict. `provesIdentity` decides each new binding to a chart that has a person. Beside an equal name and birth date, it requires both of these:

- A source has said which part of the name is a given name, by `given` or by the comma of `Byron, Ada`. A common identifier will do instead.
- The two `Patient` resources differ neither in `gender`, nor in `multipleBirth`, nor in their identifiers. Identifiers differ if a system is common and no identifier is.
  That holds for every bound member, and for one entry of each source in the chart's `Patient` record, which alone has the current details.

If another source is bound to a chart without a person, only equal patient IDs join it without a confirmation.

A description that differs as a twin from any bound member blocks its patient when that difference first appears, whatever else it matches. An undo takes its run's names back from the binding and the chart.

A source may correct its own patient's gender or identifiers, so those never block a known person. They do count when a bound patient's first `Patient` arrives.

| Option | Why not |
|---|---|
| Require `given`. | `TestCorrectMapsNeedNoConfirmation` failed: two sources may both write `ONEIL, ANN`. |
| One differing identifier blocks. | Licenses and insurance numbers are renewed. |
| Require a common identifier. | Two hospitals usually have none, so every patient of a second source would need a confirmation. |

**Format.** A stored person has three more fields, which gob adds without a new format: release 0.6.0 ignores and drops them, and zero means unknown. They take up to about 60 bytes, for at most six identifiers.

**Cost.** A source's first export of Patients after the upgrade rewrites their bindings and charts once. A correct map needs a confirmation if both names are plain text, if the sources use one system's URI for different numbers,
or if a source without Patients was first. If that source has no entry left in the chart, [admission](admission-to-a-chart.md) refuses the confirmation until its patient is unbound.
Existing bindings are not judged again.
