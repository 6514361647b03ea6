# A repeated quarantine did not find its site

- **ID:** keys-lead-7. **Promises:** M6. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools, by reading.
- **Symptom:** From a directory without the site's certificates, a second `cluster quarantine` exited with "no issued certificate has site".
- **Cause:** The check for typing errors knew only the issued certificates and the map, which the site had left.
- **Fix:** It also accepts the sites of the revocation list.
- **Test:** `TestQuarantineIsRepeatableWithoutTheSitesCertificates` in internal/admin/provision, on real processes.
- **Cost:** None known.
- **Failed attempts:** None.
