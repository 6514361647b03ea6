# Suspected wrong answers that were none

The twin fuzzer gives two clusters the same commands, takes one of them through the backup runbooks, and compares their lists.

**Seed 71001, with lost disks and overwrites, extended.** It called four differences silent. A run that printed every reference showed no prescription without its Medication, on either side.

- In three lists, only the twin still had a Medication that nothing referenced: a client had removed or replaced the prescription, or that was pinned to its own copy.
  Import removes such a Medication when it next changes the list, and the repeated imports had given it that occasion. Every prescription and every mark was equal.
- The fourth list lacked a prescription and that one's Medication. It was marked, and had the `out-of-date` conflict of that prescription. The fuzzer expected a conflict for the Medication too.

**Seed 9102.** Its first recovery gives two `unknown-history` conflicts that the twin lacks. In both, a client had blindly removed an entry, and no import had visited that list since. After a restore, import visits every list.
The rest of that seed no longer runs: after a move, the fuzzer's writes without a condition get the unknown outcome that docs/export-and-restore.md describes for a cluster with other secrets. Its original options are not recorded.

**Seed 72001, with lost disks.** It calls two lists silent that have equal entries, and an `unknown-history` conflict only in the twin. In both, a client's conditional edit was followed by a blind write.
The visit after a restore came between the two, and such a visit records the edit, so only the twin lacked that evidence. This follows from the events and `checkBlindWrite`; the ledgers were not examined.

**Seed 64 of the operator's model.** An undated export has a new prescription and a changed Medication, whose version is withheld as `unknown-order`. Import pins the prescription, as [the rule](medication-versions.md) requires, and the pin counts as an edit of the list. The model predated that rule, and now expects both.
