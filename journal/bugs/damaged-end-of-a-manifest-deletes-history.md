# Damage at the end of an archive's manifest deletes history

- **ID:** s2access-2. **Promises:** HI9. **Status:** open. It remains of s2ops-10.
- **Found by:** a model-run tester of the administrator's commands.
- **Symptom:** After a clean stop, the last sector of the `MANIFEST` reads as zeros, or the file is shorter. The archive opens, deletes 4 or 5 intact table files, and keeps 4 of 9 values.
  `status` exits with 0, and `history` calls the result complete from a later time on.
- **Cause:** `checkManifestRecords` accepts any invalid end that no valid record follows, although an interrupted append can damage only one record.
- **Proposed rule:** Keep the manifest's last durable length in a second file, and refuse a shorter valid prefix. At least move aside the table files that an opening would delete, and report them.
- **Test:** `TestZerosAtTheEndOfTheManifestDeleteNoTable` in internal/history/archive is an expected failure.
