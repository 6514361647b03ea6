# A modified or older client reads erased values from an outdated archive

- **ID:** outdated-archive. **Status:** open. **Found by:** a model-run review of the fix of [0.6 reports-3](outdated-archive-serves-erased-values.md).
- **Symptom:** An archive returns with a volume from before an erasure. It answers a client's own query with the erased ciphertext until `erase repeat`. `erase status` names it and fails meanwhile.
- **Cause:** The reader enforces [the list of erasures](../erasure-digest.md). The archive has no secrets, so it can neither find nor decrypt that list, and cannot tell a tombstone from a value.
- **Test:** `TestModifiedClientReadsNoErasedValueFromAnOutdatedArchive` in test/e2e is the expected failure.
- **Options,** compared on paper only:

| Option | Why it was not built |
|---|---|
| The client sends the list's digest | A modified client sends the archive's own. |
| A plain record with the digest | Every client may write it. |
| The agent's state directory keeps the digest | A snapshot of the host, or a copied volume on another agent, passes. |
| The signed map has the digest | It would work. Each erasure would then need a new map at every host, and an outdated archive would have to withhold every record, because it cannot know which were erased. |
- **Since 0.8.0:** An erasure [is final](../final-erasure.md). docs/known-issues.md says what remains of this bug.
