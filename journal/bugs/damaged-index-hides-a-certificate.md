# A flipped bit in the index hid an issued certificate

- **ID:** 0.6 reports-12. **Promises:** an ID that has a valid certificate is refused. **Status:** fixed.
- **Found by:** a model-run tester of reports.
- **Symptom:** `cert renew` found no certificate for an ID, and `bundle client` certified that ID for a second key and site.
- **Cause:** bbolt has checksums only in its meta pages, and a missing key counted as proof.
- **Fix:** Each record has a checksum that also covers the following key, so [a search verifies an absence too](../certificate-index.md#damage). A
  mismatch rebuilds the index.
- **Test:** `TestFlippedBitInTheIndexHidesNoCertificate` in internal/admin/issued.
- **Cost:** The index has format 2, which the first command builds. Each record takes 8 more bytes, and an insertion also rewrites its predecessor.
- **Failed attempts:** None.
