# The memory of `restore --dry-run` grew with the number of records

- **ID:** backup-16. **Promises:** X9. **Status:** fixed.
- **Found by:** a model-run tester of backup, restore and upgrade.
- **Symptom:** Listing 400,000 records took about 700 MiB.
- **Cause:** The command kept every difference in order to sort them, and then encoded the whole JSON report in memory.
- **Fix:** It uses import's external sort, and prints one difference at a time.
- **Test:** `TestDryRunDoesNotHoldItsListInMemory` in internal/admin/backup.
  The reproduction passes with 363 MiB, and its control passes.
- **Cost:** A long list needs space in the temporary directory.
- **Failed attempts:** None.
