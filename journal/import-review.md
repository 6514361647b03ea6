# An independent review of import

A model instance that had written none of the code checked the import of [import-fails-closed.md](import-fails-closed.md): as an operator with
real processes and the manual, by reading the code and the changed tests, and with new seeds of the property test.

## The known faults, on real processes

| Input | Without the new flags | With `--exported-at` and `--max-removals` |
|---|---|---|
| An error `OperationOutcome`; `SUBSETTED`; a map that joins two people | Refused | The same |
| An incremental export with `--complete` | Refused; the dry run lists the removals | Removed as requested |
| A restore of the lists after that | Nothing to restore | The allergies stay, as `out-of-date` conflicts |
| A restore of `maskstore/import/` | The other source is unaffected | |
| A stopped order with wrong or missing dates, or beside an edit | A conflict that stays open | The same |
| A patient merge; a corrected map | A conflict | `patient-merged`; `wrong-patient` |
| A blind write that erases an import | A conflict, but the second allergy was never added | `unknown-history` |
| An allergy that moved under release 0.1.0 | Reported; the next complete export is refused for its removals | Reported; `--take-source` removes it |
| 0.010, an absolute `medicationReference`, a mapped `fullUrl`, a contained subject, a leap second | | As R4 says |
| A restore over a retracted edit or deletion | Skipped | |
| Two edits at once; two hospitals; equal patient IDs; Medications; the compartment; restore by key | As expected | |
| An undated incremental export after an undated full one | The union. If the first had `--complete`, a conflict. | The union |
| An undated export that moves an allergy | **A conflict; the allergy stays with the old patient** | Moved. In the reverse order, skipped, or a conflict if the old file is the newer download. |
| A file of deletions; one `id` for two patients | Removed; refused | |

**Undated exports stay conflicts.** An undated newer export and an undated older one that was downloaded late are the same input, so no rule can apply the
first and not the second. That also holds for an addition after a complete export, which may bring back an active order that the source has removed.
Every manifest has a `transactionTime`, so the price is one flag.

**The moved allergy of release 0.1.0 is reported, not removed.** That release recorded no source, so the entry may be another source's. The conflict stays open.

## Faults found

Each gave exit code 0. Each has a test.

| Found by | Fault | Fix |
|---|---|---|
| Seed 7010226 | A move was killed, a misdated deletion followed, and the repeated move brought the allergy back. | A state also remembers its rivals' sequence numbers. |
| Seed 8006761 | A repeated export counted as evidence for itself against a rival with a later date. | It does so only without a rival that may be newer. |
| Seed 8010025 | A resumed export was skipped as older, because its own modification time, recorded as a rival's, cancelled that evidence. An allergy was missing. | The time is compared with the known export's too. |
| Seed 8003620 | Without `fullUrl`, a source claimed another's entry whose base was unknown. Two versions stayed. | Each version that was merged counts as a claim. |
| Seed 9006952 | An undo kept a resource because a later run had repeated an older, equal version. | Such a run blocks the undo. |
| Seed 11003876 | An undo applied the step of a failed attempt to a blind deletion, and a later export added the entry again. | That step is skipped. |
| Seeds 11009384, 11013086, 11013531 | Without `fullUrl`, `--take-source` on an `unknown-history` conflict replaced or removed a client's edit of another source's resource with the same `id`. | Such an entry stays. A first fix, for an interrupted first write only, passed one of the three seeds. |
| An undo of the adoption, and the same import again | The moved allergy of release 0.1.0 stayed with the wrong patient, and was never reported again. | Undo clears that row's history. |
| Reading | A warning with the code `timeout`, `too-costly`, `throttled` or `suppressed` did not count as a partial export. | Refused |

About 37,000 new seeds ran while the code changed, and 9 failed, about one in 4,000. All 9 pass now.
The final code passed 8,050 further seeds, so a longer campaign may well find another fault.

A later campaign of 50,000 seeds found two, each with exit code 0. The model is unchanged.

| Seed | Cause | Fix |
|---|---|---|
| 20044943 | An undo took the unknown base of a later blind deletion for the one that its own step had recorded, and reverted it. The next import added the entry again. | An undo keeps every unknown base, except that of a listed entry of release 0.1.0. This replaces the special case for seed 11003876. |
| 20002668 | After `--keep-stored`, an undated export no longer counted against a dated one that was older but downloaded later, which brought back a deleted resource. | A state remembers the download time of its unordered rivals without `--exported-at`. A change with an earlier `--exported-at` is a conflict. The stored field is additive. |

Another 50,000 seeds found four, with three causes. Each gave exit code 0, and also failed before the two fixes above. The model is unchanged.

| Seed | Cause | Fix |
|---|---|---|
| 21017694, 21035193 | After a blind write without `fullUrl`, a source with an unknown base took another source's edited entry with the same `id` for its own. `--take-source` spared that entry and closed the conflict, so the source's own entry stayed. | An entry that equals any merged version of the source takes precedence over an edited one. |
| 21005306 | `--take-source` on an `unknown-order` conflict lacked the guard of `unknown-history`, and removed a client's edit of another source's entry. | Both use one guard. |
| 21001069 | Only rows remembered undated rivals. A resource that was never seen has no row, so an older dated export added one that a newer undated complete export lacked. | The last complete export remembers its undated rivals too, so the addition is a conflict. |

## Entries without a `fullUrl`

A campaign of about 48,000 seeds failed on 22044623. A killed import wrote a version of a resource, a second killed import announced the next, and a blind write
dropped each `fullUrl`. Another source with the same `id` recorded the first version as a client's edit of its own resource. `--take-source` then found no entry
to replace, added the second version beside the first, and exited with 0.

Seven of the seeds above were of this kind too, and each had got its own special case. The kind has two causes: the ledger forgot what an interrupted write
may have put into the list, and `--take-source` acted on a guess of whose entry it was.

| Option | Verdict |
|---|---|
| One more case for the claims of other sources | The next commit of the ledger would still forget the version. Rejected. |
| A conflict for every change while two sources share an `id` and an entry lacks its `fullUrl` | Most such entries equal a known version, and the older property test forbids needless conflicts. Rejected. |
| The two rules below, in `merge/attribution.go` | Chosen. They replace the special cases. |

1. **An entry that equals a version which a source may have written is that source's.** A row's history now keeps the versions of interrupted writes. The stored format is the same.
2. **`--take-source` leaves a conflict open while an edited entry may be this source's or another's.** Before, it added the source's version beside the entry, which could leave
   both, or replaced the entry, which could erase a clinician's edit of another source's allergy. The operator restores the `fullUrl` first.

The first rule also fixes a fault that no seed can find, because the model's blind writes read the current value: a blind write that brought back the version of a killed
import counted as an edit, and silently reverted the next import.

Two scripted tests expected the addition beside an ambiguous entry: `TestInterruptedFirstWriteClaimsNoEditedEntryOfAnotherSource` and
`TestTakeSourceOfUnknownOrderKeepsAnotherSourcesEdit`. They now expect the open conflict, restore the `fullUrl`, and then expect the same lists as before.
The model is unchanged, and the new conflicts hardly reduce what it checks: 1,000 seeds had 21,013 commands that exited with 0 before, and 20,996 after.

Seed 22008735 of `TestKilledImportsBesideEditsLoseNothing` had a needless conflict, with and without these rules. After an interrupted deletion without a date,
a later complete export without `--exported-at` was unordered, although both said that the resource was gone. Now the exports' dates order them, as for an interrupted move.

| Test | Seeds | Failures before | At 843b705, with the rules | With import as of 831ba93 |
|---|---|---|---|---|
| `TestChartsEqualTheModelAfterEveryCleanRun` | 22,000,000 to 22,049,999 | 1 of about 48,000 | 0 | 0 |
| The same with `editInterval` 8 instead of 25, and always with blind writes and dropped fields | 23,000,000 to 23,015,999 | 4, of which 2 lost a clinician's edit | 0 | 0 |
| The two older property tests | 22,000,000 to 22,009,999 | Only 22008735 was run, and failed | 1 | 0 |

A million new records took 89.5 s (11,173 a second) and 404 MiB at 329a0a4, in one run of the import step of `scripts/measure-bulk` on an idle 32-core virtual machine.

A seed took 0.39 CPU-seconds in a process of 40 seeds. Each progress bar of unknown total left a goroutine that kept drawing, so the cost grew with the number of seeds.
Without those goroutines, and with `GOMAXPROCS=1`, `GOGC=800` and a `TMPDIR` in memory, a seed takes 0.12 s; I did not measure these apart. Half of that is `encoding/gob`.

A second reading of all of import found no other wrong result and no dead code.

## The property test

Its model of a chart is ten lines, and shares nothing with the merge. It covers partial, repeated, reordered and wrongly dated exports, kills, undos and
edits, and compares each chart after every command, for each source whose last command would have exited with 0. Its limits:

- The store is in memory, and a kill is a failed write that may land later.
- The operator who resolves conflicts knows the true state. Run IDs, and whether a killed undo began, are read from the source's state.
- It requires some clean runs, but allows any conflict. The two older property tests forbid needless ones.
- It has no patient map, restore, Medication, list of release 0.1.0 or reused `id`, and no source with both a wrong clock and late downloads.

## The changed tests

| Change since 10a8415 | Verdict |
|---|---|
| Test imports have an export time by default | Required for undated resources. **But it removed all ordering by `meta.lastUpdated` alone** from `TestOrderOfImportsMakesNoDifference`, `TestKilledImportsBesideEditsLoseNothing`, `TestMistypedYearDoesNotSilentlyFreezeAResource` and `TestNewMetaAloneIsNoConflict`. Restored. Seed 97 of the second then showed a needless conflict after a killed move, which is fixed. |
| Test imports have a high limit on removals | Required. The defaults have their own tests, and the property test draws them. |
| `replaceCode` writes conditionally | Required: a blind deletion is now a conflict. With a blind write, only the two tests that delete an entry fail. Two property tests still edit blindly. |
| `TestBlindWriteAfterAKilledImport` | Required, and stricter: the same lists, and a conflict for the erased entry |
| `TestRestoredListTakesLaterImportsAgain` | Required. It asserts the blind deletion's conflict, and then the same lists. |
| `TestLegacyListsAreAdopted` | Required: an entry that the ledger lacks is reported instead of removed. The same lists follow one resolution. |
| `TestExportOfUnknownOrderChangesNothing` | Required. Conflicts accumulate, and a date no longer makes repeated files new, because a date can be wrong. |
| `TestListIncludesItsMedications` | Required: its deletion is conditional. The assertions are the same. |
| `TestImportCommand` | Required: skipping needs an older file too, the deletion is conditional, and the removals need a limit. The assertions are the same. |
| `TestEveryCombinationOfBaseListAndSource` | Required: the edit keeps the provenance, as a conditional write does. The expected results are the same. |

## Left as it is, and now in the manual

- A deletion needs no date, and overrides an undated resource of the same run. That removes a live resource only if the source reuses an `id`.
- What a client adds to an entry outside its resource is removed with the entry, also by an undo.
- Undo does not bring back a value that was not a Bundle, and that `--take-source` replaced.
- A download that keeps the server's modification time makes both kinds of evidence come from one clock.

The undo log is written through the same encrypting store as any record, and no data file of a cluster had an allergy's text. It is bounded by ten runs,
not by bytes or by age.
