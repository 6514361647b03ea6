# A patient who joins or returns has a gap unless its export has its history

**Problem.** An export of changes, or of some types, lacks the earlier resources of a patient who has joined a `Group` or has returned. Ten bugs had this cause or a related one, such as [s4client-10](bugs/confirmed-new-member-gets-no-gap.md).

**The first design was wrong.** It opened gaps only with a manifest, without `--allow-gap`, after a first export of Patients, for a bound patient, and in the chart of the removal. Each of those conditions hid a case.

**Rule.** Every import of files looks for such patients, and opens a gap for each type whose history the export lacks. A patient has none only if:

- the source has not removed or withheld its `Patient`, or, outside a `Group`, has gone on exporting its other resources and omitted none; and
- in a `Group`, it was bound before, and its chart has a resource if the source exports no Patients.

A resource that can have several patients, such as an `Appointment`, may have been exported for another one, so it shows neither membership nor that a patient has stayed. The rule goes by type, because a ledger does not record a resource's other patients.

A complete export closes the gap. So does one with `--member-history` whose period has the join, if the type's preceding export had the history too. An undo keeps it while a later run states the patient.

**Flags.** Each statement of the operator has its own: `--allow-gap` has the meanings of release 0.6.0, `--member-history` states the history, `--constant-filter` that no resource leaves a filter, and `--request` the scope.

**Format.** A gap has the new cause `Joined`. No list has a duplicate's `Patient`, so a gap without a type records its omission; undo, expiry and backup then need no further code. Release 0.6.0 would misread both, so a shard has format 5 while either is open.

| Option | Why not |
|---|---|
| Give a gap to each patient without a present `Patient`, outside a `Group` too. | Every new patient of a regular increment would have a conflict. |
| Give a gap to each deleted patient that a resource refers to. | The `Provenance` of a merge refers to the deleted patient. |
| Give a gap to each patient whose `Patient` was omitted. | Seed 8810001 of `TestCorrectMapsNeedNoConfirmation` had a false conflict: the omitting export still had the allergies. |
| Take a manifest without `request` for a `Group`'s. | A whole server would need `--member-history`, which also hides a return. |
| Exempt files from outside the regular exports. | A patient who returns in a correction would never get a gap. |

**Limits.** A source that never passes a manifest counts as a whole server. A duplicate's deletion in an increment is not recorded.

**Tests.** history_gap_known_bugs_test.go and group_members_return_test.go. `TestNoSequenceOfExportsGivesAFalseEmptyAnswer` draws `--allow-gap` and `--member-history` with and without each other.
