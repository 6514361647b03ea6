# An export of a Group covers only those who were members then

**Problem.** An export of a `Group`'s allergies looks the same for a member without allergies and for a patient who has left ([s3client-12](bugs/former-group-member-reads-as-empty.md)).

**The first design was wrong.** [It](exported-types.md) accepted any export with the members' history that followed the patient's arrival.

**Rule.** `wasMemberInExport` also needs one of these:

- The export that brought the `Patient` had the history of the type. That is so for every arrival after the last export with Patients that lacked it.
- A finished, complete export of the Patients includes or follows such an export, and the `Patient` has no mark. That export would have removed or marked a former member.

One such export suffices. A member who leaves later has a stale list until the next complete export of the Patients, as after any increment.

**Format.** The merged proof of the expired runs has two more fields, `Confirmed` and `LastPartial`. Without them, the answers of a source with many types would expire before its next export of Patients. No release has stored the record that has them.

| Option | Why not |
|---|---|
| Require a complete export of the Patients after the type's newest one. | Every empty list would fail each night if the Patients run first. |
| Accept an increment of the Patients. | It does not mention those who have left. |
| Accept a marked `Patient`. | A redacted or edited one outlasts the export that omits it. |

**Cost.** If a `Group`'s types are exported separately, a new member's empty lists get 409 until a complete export of the Patients follows the type's. A source that then sends only increments needs that export once.
In any `Group`, the empty lists beside a marked `Patient` can get 409 until its conflict ends. Sources without a `Group` or a filter of Patients are not affected.

**Limits.** No export shows a patient who leaves and rejoins between two exports of the Patients. A `Patient` that an operator has kept after its removal counts as a member.

**Test.** `TestNoDepartureFromAGroupGivesAFalseEmptyAnswer` now checks every former member, and membership_evidence_test.go has the sequences.
