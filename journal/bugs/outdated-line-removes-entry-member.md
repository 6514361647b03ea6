# An outdated `--take-source` line removed a client's later `entry.extension`

- **ID:** tools10-5. **Promises:** I11. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** A client changed the extension after the conflict of a removal was listed, and the saved line still removed the entry.
- **Cause:** `Conflict.Digests` covered only the resource.
- **Fix:** For a removal it also covers the entry's other members.
- **Test:** `TestOutdatedLineKeepsAChangedEntryMember` in internal/admin/fhirimport. The mutation is in internal/harness/mutation/import_recorded_person.go.
- **Cost:** Reformatting those members outdates the line too.
- **Failed attempts:** None.
