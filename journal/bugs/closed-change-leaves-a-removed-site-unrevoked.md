# A change that stops after its closing epoch leaves a removed site unrevoked

- **ID:** s3erase-2. **Promise:** M10. **Status:** open; release 0.6.0 has it too. It remains of [resumed-removal](resumed-change-leaves-a-removed-site-unrevoked.md).
- **Found by:** a model-run tester of erasure and the administrator's commands.
- **Symptom:** The administrator's disk fills after the closing epoch, and `cluster apply` asks to be run again. In another copy of the directory, that run exits with 0, and the removed site's workstation still reads.
  A quarantine that finishes such a change names the site only once, in an error that wrongly says that records are not re-replicated. Its repetition exits with 0.
- **Cause:** The revocation follows the closing epoch. `PlanSiteRemoval` finds a dropped site only in an unfinished change, or in the first directory's `removed-sites.json`.
- **Proposed rule:** The evidence of an undecided site must last until its decision. Revoke before the closing epoch, or keep the undecided sites in the map.
- **Test:** `TestChangeResumedAfterItsClosingEpochNeedsAChoiceForTheRemovedSite` in internal/admin/provision is an expected failure.
