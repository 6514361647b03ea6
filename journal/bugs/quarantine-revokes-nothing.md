# `cluster quarantine` from an old admin directory revoked nothing

- **ID:** admin-3. **Promises:** M6, M8. **Status:** fixed.
- **Found by:** a model-run tester of the administrator's commands.
- **Symptom:** The command exited with 0, and the site's workstation overwrote a record.
- **Cause:** No site entry was signed if every known certificate of the site was revoked.
- **Fix:** Each run signs a new cutoff. A site or a server of the current map can be selected without a known certificate.
- **Test:** `TestRevocationCoversCertificatesThatTheDirectoryLacks` in internal/admin/provision. The reproduction and its control pass.
- **Cost:** Each repetition adds one entry to the list.
- **Failed attempts:** None.
