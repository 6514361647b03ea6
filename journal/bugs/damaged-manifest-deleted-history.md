# A flipped bit in an archive's manifest deleted history

- **ID:** s2ops-10. **Promises:** HI9.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After a restart, the archive deleted five of its seven intact table files. `status` succeeded, and nothing was logged.
- **Cause:** Pebble takes an invalid record for the end of the manifest, and deletes the table files that it does not know. Without the manifest's marker, it deletes them all.
- **Fix:** The archive does not open if a valid record follows an invalid one, or if it has table files and no marker.
- **Tests:** `TestFlippedBitInTheManifestDeletesNoTable` and `TestMissingManifestMarkerDeletesNoTable` in internal/history/archive.
- **Cost:** A start reads the manifest twice. Such an archive serves nothing until its directory is replaced.
- **Limit:** A damaged last record, or a truncated file, looks like an interrupted append. The archive then has the state of a crash before that flush.
  A refusal would make a plain power loss cost the whole archive.
- **Failed attempts:** Pebble's `record.Reader` cannot continue after an invalid record, so the check decodes the framing itself.
