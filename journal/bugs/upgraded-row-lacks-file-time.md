# After the upgrade, an older export overwrote what release 0.2.0 had imported without a date

- **ID:** import-27. **Promises:** I10. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** A stopped order was active again, with exit code 0.
- **Cause:** Format 1 kept the files' time only in the source's state, so any date was newer than an upgraded row.
- **Fix:** Such a row, and the last complete export, take the time from the state's past exports.
- **Test:** `TestRowOfTheFirstFormatKeepsItsFilesTime` in internal/admin/fhirimport; mutation `upgraded-row-lacks-file-time`. The find's reproduction and
  its control pass.
- **Cost:** None known. The state has only a source's last 100 exports.
- **Failed attempts:** None.
