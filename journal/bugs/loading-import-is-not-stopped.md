# A second import did not stop a first that still read its input

- **ID:** import-31. **Promises:** I3. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** Both exited with 0, and the first moved 20 allergies into wrong charts afterwards.
- **Cause:** A command took its run ID only after it had read its input.
- **Fix:** It notes the time and the source's run ID before that. It fails if another command has begun since and started later. A wrong clock can
  thus affect only overlapping commands.
- **Test:** `TestLaterImportSupersedesOneThatStillReadsItsInput` in internal/admin/fhirimport. The find's reproduction and its control pass.
- **Cost:** One more read. The source's state has one more field, which release 0.3.0 ignores.
- **Failed attempts:** Taking the run ID first was rejected, because invalid input would then write a record and stop a running import.
