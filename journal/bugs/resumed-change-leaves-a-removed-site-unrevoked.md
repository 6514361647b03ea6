# A change that another directory resumes leaves a removed site unrevoked

- **ID:** resumed-removal. **Promise:** M10. **Status:** open; release 0.6.0 has it too.
- **Found by:** the model-run fixer of 0.6 listed-15.
- **Symptom:** One copy of the administrator's directory drops a site's servers, and another finishes that change. The site's workstations keep their access.
- **Cause:** Only the first directory has saved whether the site's clients stay.
- **Failed attempt:** be2dc32f took the sites from the map's history and revoked them, [also where the administrator had kept their clients](quarantine-revokes-a-kept-site.md).
- **Left to try:** `cluster apply` could refuse until it gets that choice, while a quarantine, which must not wait, revokes only its own site.
- **Test:** `TestResumedChangeRevokesTheSiteThatItHasDropped` in internal/admin/provision is an expected failure.
