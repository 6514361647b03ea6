# A change that another directory resumes leaves a removed site unrevoked

- **ID:** resumed-removal. **Promise:** M10. **Status:** fixed; release 0.6.0 has it too.
- **Found by:** the model-run fixer of 0.6 listed-15.
- **Symptom:** One copy of the administrator's directory drops a site's servers, and another finishes that change. The site's workstations keep their access.
- **Cause:** Only the first directory has saved whether the site's clients stay.
- **Failed attempt:** be2dc32f took the sites from the map's history and revoked them, [also where the administrator had kept their clients](quarantine-revokes-a-kept-site.md).
- **Fix:** `cluster apply` refuses until it gets that choice. A quarantine must not wait, so it names the site in an error at its end.
- **Cost:** A resumed change needs its `--keep-clients` again.
- **Test:** `TestResumedChangeNeedsAChoiceForTheSiteThatItHasDropped` in internal/admin/provision.
