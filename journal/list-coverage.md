# A list is complete only while an export covers it

## The problem

Release 0.7.0 took a list for complete unless import had marked an exception. Each fix added an exception, and nine short lists still read as complete in plain use.
In the worst case, a patient of two hospitals left the `Group` of the one that knew the allergy. Import removed penicillin, exited with 0, and the search returned no allergies.

The model of that release gave a patient one allergy, so it could not see a short list. And only a FHIR search without a match asked for proof, with up to five more reads. A record read never did.

## The rule

Package `listcoverage` has it. A source covers a list if both of these hold:

1. Its exports of the type leave no gap since a complete one. The source's state has those periods, by run.
2. One export had the patient's whole history, and each later one selected the patient. The patient's binding has a log of that, by run.

The verdict is a pure function of the two. Every command computes it anew for every list, and merges the lists whose ledger has another verdict.
So an undo, an interruption, a restore and the conversion need no code of their own: a run that is undone, unfinished or lost grants nothing.

The verdict is stored in the write that changes the entries. Complete is a coverage mark. Every other verdict is also an incomplete mark, which clients of 0.7.0 honor.

## Options

| Option | Result |
|---|---|
| Only a `Patient` proves membership | Fails when a server adds a referenced `Patient`. |
| A gap in the binding for each uncovered type | It reuses the marks of blocked charts, but stays negative: undoing the run that covered a patient leaves no gap. Its marks also need two more reads of each list in every import. |
| A time of coverage in each binding or list | Each increment would rewrite every shard or list. The chosen log changes only when a patient joins or leaves. |
| Covered types in the `Patient` record | No empty Bundles, but each read needs two records in order, and record reads cannot check it. |
| The verdict in each list | Chosen. The verdicts are joined with the ledgers in the plan's external sort, so they need no memory. |

## What the model corrected

`TestNoSequenceOfExportsGivesAShortCompleteList` has two servers with edits, deletions, returns, referenced Patients, a duplicate, filters, `_until`, late and killed imports, undos and blind writes.
It checks the record and both kinds of search after every write. The rule as first built failed 42 of 200 seeds. Most of those were errors of the model. These were not:

- **A server may ignore a patient in `patient=`** who has left the `Group`. Import took the empty export for that patient's history, and removed the entries. The export must now have a resource of the patient.
- **An export with `_until` selects the members of its `transactionTime`,** not those of its `_until`. One that is the first or fills a gap needs a later export without `_until`.
- **An undo learns only from the merge whether a binding stays.** Such lists are unknown during the undo, and a last pass stores their verdict.
- **A patient can be bound to a chart that another patient blocks.** Its verdict must count there.

An older test found one more. A member without resources has no binding, and so appears to join with its first change. `--member-history` therefore counts only if every increment since the last complete export had it.

With one part of the rule removed, the model's 60 default seeds fail as follows: every list complete, 23 seeds; filters ignored, 7; no revocation by an increment, 1.
None fails if an unfinished run grants coverage, so `TestOnlyAFinishedRunGrantsCoverage` checks that.

## Where the design was changed

- **An empty subset is an error.** The design served it with `SUBSETTED` and no `total`. A client that ignores the tag would show "no allergies".
- **Doubt about referenced Patients is by patient.** One family's `Coverage` would otherwise make a whole export unknown.
- **Files without a request are not refused,** but treated as a `Group`'s. Their increment is refused if over 100 patients would lose coverage.
- **One rereading loop remains,** for charts without a source. There a restore writes the `Patient` last, and an absent list beside it is an answer.
- **List types remain in the `Patient`.** The chart's listing, restore, revert and erasure use them to notice a lost list.

## Cost

4,000 patients and about 100,000 resources, on `maskstore dev --faults 0` with four cores of a busy machine, in alternation:

| Run | Before (3 runs) | After (2 runs) |
|---|---|---|
| Complete import | 10.2 to 12.1 s, 31 to 37 s of CPU | 11.1 to 11.5 s, 33 to 34 s of CPU, with 18% more records |
| Increment of 200 resources | 0.95 to 1.01 s | 1.04 to 1.09 s |

## Limits

- A list of a type that no source exports has no record. The FHIR API refuses it, but a record read gives "not found", or a client's own entries. Storing all 68 lists of each chart would multiply the records by about five.
- A patient who leaves a `Group` after a separately exported roster, and returns before the next one, misses an increment unnoticed. The `Group` resource in the same export has no such window.
- Without the `Group` resource, a `Patient` that the server adds through a chain of references counts as a member, if no single resource names two patients.
- The lists of a former member stay incomplete until it returns or is unbound. That is the price of not knowing whether its prescriptions still apply.
