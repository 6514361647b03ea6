# A late FHIR write applies again within its 15 minutes

- **IDs:** s1write-1, s1write-3. **Promises:** F4, and the 15 minutes of docs/fhir-api.md. **Status:** fixed.
- **Found by:** a model-run tester of the fixes of the write protocol.
- **Symptom:** After a whole earlier list had returned, late copies of an update and a create got 200 and 201, and made two orders active again. That took a gateway whose clock was 16 minutes ahead (s1write-1), or 1,030 patches before the copies (s1write-3).
- **Cause:** The lookup of a [tag](../fhir-repetitions.md#when-the-whole-list-returns) compared the servers' times with the gateway's clock. An evicted entry with a tag left nothing in the table.
- **Fix:** Package proposer looks the tag up, with the servers' time. The table retains a tagged ID like an unanchored one, and the lookup searches those by their prefix. A table that has lost IDs matches every tag.
- **Tests:** those in internal/protocol/proposer/tag_test.go, and `TestEvictedRequestKeepsItsTagUntilItExpires` in internal/protocol/requesttable.
- **Cost:** No round trip, and no new format. Each evicted FHIR write takes 8 bytes for the rest of its 15 minutes, and counts towards a record's limit of about 130,000 IDs. For 15 minutes after a table has lost IDs, its list refuses FHIR updates and creates without a key.
  A repeated create through a gateway whose clock is 16 minutes off gets 409 instead of 201.
- **Failed attempts:** None.
