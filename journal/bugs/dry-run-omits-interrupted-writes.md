# A restore's dry run omitted interrupted writes

- **ID:** 0.6 listed-25. **Promise:** docs/runbooks/backup.md, "Undo wrong writes". **Status:** fixed. **Found by:** a model-run review of changed tests.
- **Symptom:** A client's wrong write had reached b+1 members, and no read showed it. The dry run did not list the record as `pending`, so a restore of the listed keys left that write able to take effect.
- **Cause:** The check belonged to the earlier write protocol, and was deleted with it.
- **Fix:** With `--overwrite`, the dry run asks all members of each identical record for their pending versions. It lists the record if one shows a later version, and at most n-b-1 show none.
- **Test:** `TestRestoreLeavesNoEarlierProposalPending` in internal/admin/backup.
- **Cost:** n requests without a value for each identical record of such a dry run. With more than b silent members, each waits for 2 s.
- **Limit:** A write that fewer than b+1 members show is not listed, although liars could help a later ballot adopt it. A restore without a selection decides every write.
- **Rejected:** An empty ballot, because a dry run writes nothing.
