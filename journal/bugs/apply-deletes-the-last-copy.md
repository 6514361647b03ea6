# `cluster apply` let a departing server delete the last copy of a record

- **ID:** admin-9, tools1-4. **Promises:** T6, T1. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** Seven disks were lost during a change, or before it, and the new server was down. The command signed the closing epoch, and `settle` could offer only an older value.
- **Cause:** An unreachable new member counted as supplied by its group. The closing epoch needed q answers, whatever those members held.
- **Fix:** A step goes on without a member, and the closing epoch is signed, only if q members of each group are active and have no undecided record. `reconcile` had the same fault, and now leaves a reverted change for the next `cluster apply` to end.
- **Test:** `TestChangeKeepsTheLastCopy` and `TestReconcileKeepsTheCopyOfAForkedMember` in internal/harness/simulation; mutations `closing-epoch-ignores-the-groups` and `closing-epoch-ignores-undecided-records`. The reproduction on real processes and its control pass.
- **Cost:** One summary of every partition before the closing epoch. A change ends only after undecided records are settled.
- **Failed attempts:** The first report suggested q active members. The second find showed that an undecided record passes that check.
