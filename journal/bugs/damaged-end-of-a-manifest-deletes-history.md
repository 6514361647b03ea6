# Damage at the end of an archive's manifest deletes history

- **ID:** s2access-2. **Promises:** HI9. **Status:** fixed. It remained of s2ops-10.
- **Found by:** a model-run tester of the administrator's commands.
- **Symptom:** After a clean stop, the last sector of the `MANIFEST` reads as zeros, or the file is shorter. The archive opens, deletes 4 or 5 intact table files, and keeps 4 of 9 values.
  `status` exits with 0, and `history` calls the result complete from a later time on.
- **Cause:** `checkManifestRecords` accepted any invalid end that no valid record follows, although an interrupted append can damage only one record.
- **Fix:** Each manifest has a file `LENGTH-MANIFEST-N` with its durable length, which is synced before Pebble acts on a record. A shorter valid prefix is refused.
  Without a valid length file, as in an archive of release 0.6.0, the manifest must be valid to its end.
- **Tests:** `TestZerosAtTheEndOfTheManifestDeleteNoTable`, `TestDamagedEndOfACompactedManifestDeletesNoTable` and `TestManifestWithoutALengthFileMustBeValidToItsEnd` in internal/history/archive. The first two flip a bit in, zero from, and truncate at every offset of the last records.
- **Cost:** One more sync of 16 bytes for each flush and compaction. If a power loss has torn an append of release 0.6.0, that release must open the archive once before the upgrade.
- **Rejected:** Moving aside the table files that an opening would delete. They would keep erased values, and every interrupted flush leaves one.
- **Limit:** A manifest without a length file that is cut exactly between two records is the same as one that never had the later records.
