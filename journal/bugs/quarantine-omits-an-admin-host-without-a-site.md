# A quarantine omits an admin host without a site

- **ID:** s4ops-4. **Status:** fixed. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** `cert issue --role admin` certified a host for `restore --part` without a site. A quarantine did not list that certificate and exited with 0, and the host still exported every record. Release 0.6.0 has this bug too.
- **Cause:** `isLocalHost` takes every certificate with the role `admin` for one of the administrator's own machine, and `checkSite` asks that role for no site.
- **Fix:** Only the certificates with the key of the one in `admin.toml` are exempt. Its ID would not do, because another host can have that too.
- **Test:** `TestSiteRevocationNamesAnotherAdminHostWithoutASite` in internal/admin/provision.
- **Cost:** A quarantine exits with 1 while a second administrator has a certificate without a site.
