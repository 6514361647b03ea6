# A removed site with only expired workstations was not revoked

- **ID:** s1ops-12. **Status:** fixed. **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After the site's removal, `cert renew --expiring` renewed its workstation, which then read records.
- **Cause:** `cluster apply` counted only valid certificates.
- **Fix:** It counts every certificate that is not revoked.
- **Test:** `TestRemovalRevokesASiteWhoseWorkstationsHaveExpired`
- **Cost:** Such a site can return under its name only if the removal had `--keep-clients`.
