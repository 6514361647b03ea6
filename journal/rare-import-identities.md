# Rare cases of patients' identities

[The manual](../docs/import-identity.md) states the rules and the usual cases. This entry keeps the exact behavior of release 0.8.0 where the manual omits details. Its sections have the names of the manual's sections.

Import decides and stores all bindings before it writes a list. A client's write, a deletion, a patient map, a restore, `--keep-stored` and
`--take-source` never move a binding or change its person.

## When a binding arises by itself

- The chart has never had a `Patient` resource. If another source is bound to it, both sources must also use the chart's own ID for the patient.
- The source's `Patient` has both the birth date and one of the names of the chart's person, and meets the two conditions below.
- The map's column `same_as` names a patient that is bound to the chart.

In the first two cases, each other patient of the same source that is bound to the chart must also match the new one, by that source's own `Patient` resources.

So **include the `Patient` resources in a source's first export**. Later exports do not need them.

The chart's person is the one that its bound sources have described. If no source has, it is the person in the record `Patient/<id>/Patient`.
A chart keeps its person after that record is deleted, and after the last binding has ended, because clinicians' entries and backups may still be about that person.

A name is the first given name and the family name, or else the name's `text`. Letter case, accents, spaces and punctuation make no difference.
Birth dates must be equal as written.

Twins share a birth date and a family name, and sometimes a first given name. So a family name alone matches nothing. A `text` counts as one if it only repeats `family`, or if it is a single word that no other member explains, apart from a Chinese or Korean name of three or more characters.
Common titles and substitutes such as `Ms`, `Twin`, `NFN`, `N/A` and `None` are no given name. In a name without `given`, neither are `prefix`, `suffix` and particles such as `van`.
Two descriptions also contradict each other
if both have a second given name and these differ, or if both have a `multipleBirthInteger` and these differ. An initial agrees with every name that begins with it.
Such a difference from any bound patient is a conflict, even if a third description matches both.

A match binds a patient only under two conditions:

- One side says which part of each name is the given name, with `given` or with the comma of a `text` such as `Byron, Ada`. An `identifier` that both sides have will do instead.
- The two sides do not differ in `gender` (`female` or `male`) or `multipleBirth`, and do not have identifiers of one `system` without any identifier in common. Import compares up to six identifiers, and none with the `use` `old` or `temp`.
  This must hold for every patient that is bound to the chart, for each former one with that name and birth date, and for the entries of the chart's `Patient` record.
  If a source has corrected such a detail, and neither that record nor the export has its current `Patient`, each earlier value counts too.

Import makes that comparison again when a source first states a bound patient's gender, `multipleBirth` or identifier of some `system`. The source may correct what it has already stated.

A placeholder neither matches nor contradicts anything. These count as placeholders:

| Member | Placeholders |
|---|---|
| `name` | A name with the `use` `temp` or `anonymous`; one without letters or digits, such as a `data-absent-reason`; one with a word such as Unknown, Unidentified, Trauma or Baby; and whole names such as John Doe, N/A or Test Patient |
| `birthDate` | Every date up to 1901-01-01 or from 2099 on, and 1970-01-01 |

## Identity conflicts

| Cause | What ends it, apart from a confirmation |
|---|---|
| The patient is bound to the chart, which may also have another person: a client has added or copied a `Patient` or has changed both the name and the birth date of an imported one, a newly stated detail differs, or restore has [skipped the chart](../docs/import-conflicts.md#restore-and-imports) and newer entries have survived. | Unbinding the patient |
| The ledger has a dispute from before an [upgrade](../docs/runbooks/upgrade.md#data-of-earlier-releases), or has the patient in several charts after a restore. | Unbinding the patient |

An import compares the `Patient` record of each chart that it changes, even if only by a `Medication` or a removal. For a patient without a `Patient` of its own,
it compares the record with the patients that are bound to the chart. An undo that returns an entry makes that comparison too, and is refused if a client has stored another person.
If a client has copied the entry of another of the source's patients into the record, delete that entry before you confirm.

## Confirm an identity

If the patient is bound to another chart, the confirmation **moves** it. Import first removes the patient's entries from the former chart, and then adds
those of the export to the new one. So it refuses the confirmation unless the export has all of those entries: a newer complete export, or
the one export that they came from. It also refuses in these cases:

- Another patient of the source still blocks the chart.
- [Another person has not left the chart](../docs/import-identity.md#a-charts-former-person).
- The source's ledger has a [`restored` conflict](../docs/import-conflicts.md#restore-and-imports). No patient can be moved or unbound until you resolve that.

## A chart's former person

A chart admits a patient only if each patient who may be another person is unbound and has no entry in the chart's lists. Import reads the lists to check that, before every first binding, confirmation and undo that returns a patient.
Two patients of one source count as one person if `same_as` joins them or their `Patient` resources match. A confirmation can also join another source's bound patient, if the chart has entries of that source to review.

## Charts that clients have edited

Import moves only its own source's entries, and cannot tell which person a client's edit is about. So it refuses to move a patient out of a chart,
or to give a chart to another person, if clients have written any of its lists apart from the `Patient` list. `--keep-stored` counts as such a write. An undo is refused in the same cases.
The error names the lists.

Have a clinician put each of those edits into its person's chart. Then repeat the command with `--reviewed-chart ID`.
The entries that clients have added stay where they are, and an imported entry that a client has edited stays behind as a conflict.
Every unedited entry of the patient leaves the chart, including one that `--keep-stored` has kept or a restore has brought back.

## Exports that a chart has missed

In two cases, only a complete export closes it. One is that more than eight exports of a type were skipped. The other is that a skipped export precedes a change of the patient's name or birth date:
that export may be about somebody else, so import skips the patient in it even after a confirmation.

## After an interruption

If you can neither repeat nor undo a confirmation or an unbinding, import a complete export and pass the `unfinished-run` conflict to `--keep-stored`.
After the restore of a ledger, any import will do, and an interrupted undo of such a change is abandoned. That import finishes the change, and cannot be undone if it takes a patient out of a chart.
