# Import binds each patient of a source to a chart

## The problem

Release 0.4.0 compared Patients while it merged their lists, and withheld the other lists' resources during a dispute. Each way past that comparison
got its own field: the ledger had twelve, and import had 18 conflict reasons. Five known bugs remained. A property test with mostly wrong maps
mixed two persons' allergies in 319 of 1,000 seeds, and an equal birth date alone counted as one person.

The cause was common to all. Whether a chart was disputed was derived, in each merge, from state that clients, deletions, undos and restores can change.

## The rule

A source changes a chart only while a durable binding ties its patient to that chart. `docs/import-identity.md` has the consequences.
Import now has separate stages: `identity` gives one verdict for each patient, `order` finds the newest statement, `merge` knows nothing about persons, and `ledger` has the stored formats.

A prototype with one record for all bindings gave 0 of 1,000 seeds. It had no sharding, upgrade, restore or removal. With those, the code is longer than what it replaced,
not shorter as the prototype suggested: the commit adds about 3,900 lines outside tests and removes 1,900, counting renamed identifiers in both. The rules themselves are in one package without I/O.

## Decisions

The alternatives in this table were judged from the design, and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where are bindings stored? | In the source's own 4,096 ledger shards, by patient. A second set of 4,096 shards, shared by all sources, lists each chart's members. | One record for each chart doubles the conditional writes of a first import. Only shared shards make every daily import read all patients of the cluster. Only a source's own shards let two sources take one chart at once. |
| How do the two records stay consistent? | The binding is written first, then the chart, whose conditional write repeats the verdict. One flag in the source's state is false until the command ends; the next command then derives the bindings from the ledger and asks every chart again. | A third write to commit the binding. The flag also covers upgraded and restored ledgers, so there is one recovery path. |
| What happens to a blocked resource? | It is dropped, and the binding records a gap for its export and type. | Storing it, as before, needs a rule for whose resource it is when it is released. Most of the old bugs were in that rule. |
| How do entries follow a confirmed move? | The confirmation is refused unless its export has all of them. They leave the old chart in a first pass. | Copying entries between lists needs the new chart written first, which mixes a swapped pair. Removing them without an export leaves an allergy in no chart. |
| Does an undo free the chart? | The binding ends, but the chart keeps the person. | Clinicians may have added entries for that person, and a backup may have the lists. |
| What about a patient without a Patient? | It binds only to a chart that has never had one. | Admitting it lets an allergy-only export with a wrong map fill any chart. |
| Does a dispute end when the source returns to the first name? | No. | An old export that arrives late looks the same, and the next one without a Patient would be stored. |
| Can a restore write an old list into a reassigned chart? | No. The chart stores the time of the confirmation. | Tracking each person's period refuses fewer backups, but needs a history for each chart. The chosen check compares the clocks of two hosts. |
| How many conflict reasons? | Ten, grouped by what is wrong, with a sentence for the cause | |

Bindings store hashes of names and birth dates. They are in encrypted records, and are not meant to resist guessing.

## What failed

- **A gap closed by the export's sequence number.** The fingerprint covers the rewritten references, so the same files with a corrected map were a new export.
  They closed no gap, and an old export of a reused ID passed as new. Exports now also have a fingerprint of their unchanged input.
- **A gap for every patient of a blocked chart.** The chart's rightful patient got a conflict for the intruder's resources.
- **A contradicting placeholder for a Patient that is no longer listed.** After an undo and the restore of the ledger, a correct map needed a confirmation (seed 156 of the test with correct maps).
  The placeholder now belongs to the chart, and only to a patient that was never its member.
- **Counting every confirmed patient as a person.** In a cluster without Patients, a chart that had been confirmed once refused all later patients (seed 634 of the operator model).
- **Five mixed charts in about 55,000 seeds**, all around swaps of charts. The first 9,000 seeds had passed. Each has a test of its own now:
  - A killed undo of a swap returned one list before it had emptied the next (seed 104430). The undo now has the same two passes as the move.
  - That first pass also applied the steps of an earlier undone run (207224).
  - The undo of a swap ignored a run that a restored ledger had lost (103882).
  - A restore during a killed move brought back entries whose rows already counted as removed.
  - Another source matched one of the two persons that a half-finished swap had bound to one chart (231633).
- **A dry run omitted the pending removals from a chart that was blocked again.** The fuzzer of the real commands found that (seed 40032).

## Evidence

The tests that scripted the withholding of resources became the histories in `testdata/bindings`. Each runs with an exact dry run before every command,
and again with every command killed after each number of writes. Ten rules were broken once each, and a test failed each time. An eleventh, the check of the charts after a kill, went unnoticed; its test was made stricter, and fails now.

A model-run tester of the real commands then found five more ways to mix two persons, none of which the model draws:

- An import was killed before it had stored a reused ID's binding, and the next export had no Patient (bindings-1). Later exports are now refused until that run has finished.
- A restore brought back the entries of a patient that had been unbound from another person's chart (bindings-7). Unbinding now counts as a reassignment.
- Another cluster's backup had another person in a chart (bindings-8). Restore now compares the persons first, which reads the backup once more if the cluster has sources.
- A chart whose only Patient was a duplicate's counted as never described (bindings-12). That Patient now counts as somebody unidentified.
- The undo of a move from before bindings returned entries to a chart that had got another person (bindings-13). It is now refused.

A name that a client had added also made an upgraded ledger lose its person, which blocked a correct map (bindings-10).

`TestNoChartMixesTwoPersons` passed the 50,000 seeds from 400000 on, before the fixes of bindings-6, -10, -12 and -13. With ballots, the fuzzer of the real commands passed 304 of 306 seeds.
In one, its operator did not expect a documented refusal. The other is [an open bug](bugs/dry-run-omits-a-minority-write.md).

## Cost

A first import of 200,000 records of 2 KB, one for each patient, with the importer and nine servers on ten cores:

| Build | Records/s | Importer's CPU seconds | Peak MiB |
|---|---|---|---|
| Release 0.4.0, three runs | 4,372 to 4,729 | 177 to 191 | 413 |
| The commit before bindings, one run | 4,364 | 198 | 413 |
| With bindings, one run | 3,707 | 237 | 415 |
| With bindings and ballots, three runs alternating with 0.4.0 | 6,303 to 6,734 | 149 to 152 | 415 |
| The same with one million records and the servers' files in memory, one run | 7,313 | 709 | 414 |

An earlier pair of runs gave 3,741 for 0.4.0 and 2,658 with bindings. Bindings add a read for each new patient and two conditional writes for each shard. By themselves they lower a first import's rate by about 15%.

## Clients' edits in a chart that changes its person

After a confirmed move, the entries that clients had added stayed in the former chart without a conflict (import-lead-b). In a swap they became another person's.

| Option | Result |
|---|---|
| Move them with the patient | After a wrong map, they are usually about the chart's own person. |
| Refuse while the chart has such entries | A swap could never proceed, because the right place of each entry is the other refused chart. A client's deletion of an entry would also go unnoticed. |
| A conflict and an incomplete mark | The source has no ledger for a list that only clients have written, and the mark says that entries are missing, not that they are somebody else's. |
| **Refuse until the operator names the chart in `--reviewed-chart`** | Chosen. The test is whether a list's provenance shows any write of a client. It costs 68 reads for each such chart. |

The same check covers the undo of a move, and a confirmation or an undo that gives a chart to another person. Unbinding needs none, because the chart keeps its person.
An edit after the check is not noticed. No check could prevent that, because a client may also write to the former chart after the move.

## Later checks

Three more mixed charts were found and fixed, each with a test:

- A blocked patient that the next map omitted kept its claim, and the map gave that chart to another patient. One command confirmed both lines, although neither showed the other (seed 2001785 of `TestNoSourceMixesItsPatientsWithoutResources`). Refusing only that was not enough: in three more seeds of 13,000, the other patient was already bound. Now no confirmation gives a chart a second, unrelated patient of its source.
- A killed import stored a binding before the chart had admitted it. Another source took the chart, and the undo of the run that was then blocked bound the patient without a verdict (seed 1008753, one in about 19,750). An undo now returns only former members.
- A restore returned the entries of an undone patient without a `Patient`, and another patient of its source then took the chart (seed 245 of `TestNoSourceMixesItsPatientsWithoutResources`). Restore now refuses those lists. Blocking the successor instead also blocked correct maps (seed 24 of the operator model).

Before those fixes, with ballots, 23 of the 24 scripts for 0.4.0's faults passed. The other found one dead link in the package's manual. Their copies pass `--allow-gap` or `--since`, send request IDs,
read incomplete lists, match the new reasons, trust the first HTTPS certificate, expect exactly 100 audit entries in segment files, and require a removed site's write to fail.

The fuzzer of the real commands, without changing maps or server faults, passed 139 seeds from 9502023 on with 993 dry runs. One more ended in an error of its checker, which could not parse a list.
The likely cause recurred later: a client had deleted a marked list, and a reader that allows incomplete lists gets such a one as 0 bytes. The manual now says so.

After the three fixes, both models passed 19,000 seeds from 2100000 on, of the 50,000 that were planned. One more batch of 500 ended at a timeout, while the overloaded machine stalled it for five minutes.
The fuzzer, with confirmed moves, passed 280 of 282 seeds, 27 of them with servers that were killed and paused. The other two are [fuzzer-3](bugs/dry-run-of-a-swap-omits-a-medication.md). All 24 scripts pass.

A later campaign of 50,000 seeds from 2200000 on had one failure, seed 2249816. After a restore of only a source's ledger, an undo ended the binding of a patient without a Patient resource.
An entry of a lost run stayed in the chart, which another patient then got. The rule that no patient leaves a chart beside a restored ledger had covered unbinding and moves, and now covers undo.

Two blocks after an upgrade (import-lead-c) are consequences of the rule, and stay. Each is one conflict about one patient, which one confirmation ends; `testdata/bindings/upgrades.txt` shows both.

- The undo of a rename by release 0.4.0 leaves the binding with the new name, so the former one is a conflict. That run has no revision to return to. Taking the person from the reverted `Patient` record would let a client's edit of that record change a binding.
- A chart's owner stays blocked after an intruder from release 0.4.0 is unbound. Clinicians have seen and may have edited a mixed chart, and ending one source's dispute by another source's command is what triage-4 did in release 0.4.0.

## Half-finished changes of bindings

Five of the 50,000 seeds from 2300000 on mixed two persons (import-mix-1). Each earlier campaign had ended in one more special case, so these were sorted by the invariant that they break:
**a chart has a patient's entries only while that patient is its member.**

| Seed | What broke it |
|---|---|
| 2326091 | An import followed a killed unbinding. It bound the patient again, and also finished releasing it. |
| 2342870 | An import finished a killed swap. Its undo returned to the middle of the swap, where both patients hold both charts. |
| 2322412 | A killed undo had reserved a chart that still looked empty, and another source confirmed its patient for it. |
| 2320979 | A restore brought back the entries of an undone run. Their rows name no patient, so the move left them. |
| 2336908 | `--keep-stored` had kept an omitted entry. Its base is zero, so the move saw nothing to remove. |

Two rules cover them:

1. **No command overlaps a change of bindings.** Until an interrupted confirmation, unbinding or undo of those has finished, only its repetition or undo runs. `unfinished.go` has all such refusals.
2. **The list, not the ledger, says what leaves with a patient.** Every entry of the source leaves unless its row names another patient, or a client has edited it. That deleted an exception from `MayBelongTo`.

Letting the next command finish the change, as before, keeps a nightly import running. But its undo has no consistent state to return to, so an operator who interrupts a wrong
confirmation would lose the undo to that import. A refusal without any exception can stop a source for good: the files may be lost, and a restored ledger forbids the undo.
So an operator can still ask for the next command to finish the change. That path is fixed too: it does not release a patient that it binds again, and its undo is refused.

`TestNoInterruptedCommandMixesTwoPersons` kills every second command, repeats killed commands later, takes that path, and mostly changes bindings.
It also checks that the documented remedies let every source import again. It found nine more mixed charts:

| Seeds | What broke the invariant | Fix |
|---|---|---|
| 15160, 15678, 23169 | The ledger was restored during a killed move, which then finished without the entries that had lost their rows. | Rule 2 now reads all lists of the former chart, so it also finds entries without a row. An unbinding pays those reads too. |
| 30051 | A restore brought an undone patient's entries back into its former chart. An import removed them, the chart got another person, and that import's undo returned them. | An undo checks the chart of every entry that it returns, not only in runs from before bindings. |
| 403675 | An undo applied the log of an earlier, finished undo again. A restored ledger no longer showed that the patient had left since. | An undo applies an earlier run's log only if that run's undo may have left a resource to it. |
| 400944 | A `--keep-stored` line applied in the same command that finished a move. | No resolution keeps an unedited entry of a leaving patient. |
| 800479 | `--keep-stored` kept an entry that a killed undo had yet to remove. The repeated undo ended the binding without it. | Rule 1 refuses that resolution during any interrupted undo. |
| 106429, 608764 | The line of a move was passed again after undos, when the same claim meant that a reused ID kept its entries. | A line's digest includes the person whose entries would stay in the chart. Including the last change of the person covered only the first seed. |

Reading the code showed two more faults. An undo checked its returns only before it began to write, so a concurrent confirmation could take the chart; the chart's conditional write now repeats the check.
And an interrupted undo of a move could not be repeated beside a restored ledger, while it refused the command that resolves that conflict.
Admitting that command was not enough (seed 303532), and left the undo to rely on a restored ledger. A restore now abandons such an undo, which leaves the same state as a restore from before it.
In seed 302273, another source took a chart before a killed undo had reserved it, and that undo's source then stayed stopped. Rule 1 now also covers the charts that a source has left.

A model-run tester's fuzzer, which also draws redacted allergies, found two charts that read as having no allergies:

- Rule 2 let a leaving patient take the row of an arriving patient's redacted allergy, and with it the list's mark. A departure now leaves a resource that the export has for that list.
- A restore brought back a chart that its patient had left. The next command removed the mark of its empty list, and left the `Patient` as a conflict. Such a `Patient` is now removed first.
  Refusing that restore instead would also have refused the clients' lists of every chart whose import was undone.

### Campaigns after these fixes

| Check | Commit | Result |
|---|---|---|
| `TestNoChartMixesTwoPersons` and `TestNoSourceMixesItsPatientsWithoutResources` | 7a7c066e | 50,000 seeds from 2500000 on pass. At eaba1f19, 1,500 from 2700000 on pass. |
| `TestCorrectMapsNeedNoConfirmation` | 7a7c066e | 50,000 seeds from 2600000 on pass. |
| `TestNoInterruptedCommandMixesTwoPersons` | eaba1f19 | One of 5,314 seeds from 1000000 on [fails](bugs/restore-during-a-killed-swap-mixes-two-persons.md). Its finds have not stopped, so run it first after any change. |
| The fuzzer of the real commands, with moves | d3ff2e4f | 242 of 243 seeds from 9900000 on pass. The other is [fuzzer-4](bugs/kept-medication-alternates.md). At eaba1f19, 90 from 9910000 on pass, and so do 9900138 and 9502023. |
| The first import of `scripts/measure-bulk 500000`, with nine servers on one 32-core machine | 7454d9a7 | 14,890, 15,015 and 15,202 records/s in 411 to 422 MiB. Alternating runs of cde44df9, before these fixes, gave 13,904 to 15,239. |

The fuzzer's checker raised nine false alarms in earlier seeds. It was changed for them, and a model-run tester reviewed the changes:

- Five times a dry run listed the removal and the addition of one resource in a swap, where the checker expected their net effect. It now accepts that pair, and requires the command to count the same.
- Once a dry run decided a killed command's write after the checker had read the list.
- Three times a blind write brought back an entry that import had removed, and a client deleted it before any merge. Import never saw that entry, so the resource's return is an addition. The checker accepts that only for a new version.
