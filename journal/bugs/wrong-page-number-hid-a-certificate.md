# A wrong page number in the certificate index hid a certificate

- **ID:** s2ops-9. **Promises:** K14, K19.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After one flipped bit, `cert renew` found no certificate and `bundle` certified its ID again. Other bits gave a stack overflow, or a lasting `incompatible value`.
- **Cause:** A branch named the former copy of a leaf, whose checksums are valid, or named itself. Only bbolt's panics counted as damage.
- **Fix:** Each command first checks that no page is free or reachable twice. bbolt's errors in a bucket count as damage too, so the [index](../certificate-index.md) is rebuilt.
- **Tests:** `TestWrongPageNumberInTheIndexHidesNoCertificate` and `TestIndexWhoseBucketHasBecomeAValueIsReplaced` in internal/admin/issued.
- **Cost:** A command reads the header of every page once. A query and an addition that each did so took 2.2 ms with 5,000 certificates, and 170 ms with 500,000, in memory and in one run.
- **Failed attempts:** None was built. A checksum of the file would make the renewal of a fleet read the whole index twice for each certificate.
