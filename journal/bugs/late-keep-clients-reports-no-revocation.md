# A late `--keep-clients` reports a site with revoked clients as not revoked

- **ID:** s4gate-5. **Promises:** M10. **Status:** narrowed. No release prints that line then.
- **Found by:** a model-run tester of erasure, revocation and moves, on real processes.
- **Symptom:** `cluster apply` was killed between the revocation of a site's clients and the closing epoch. The resumption with `--keep-clients` printed `is not revoked, and has 0 certificates`, and exited with 0. The site's workstation was refused.
- **Cause:** `PlanSiteRemoval` counts only valid certificates, and does not consult the site's client cutoff.
- **Fix:** A plan that keeps a site's clients consults that cutoff. The command finishes the change, names the known hosts without a new certificate, and exits with 1.
  A refusal was rejected, because the only way to finish would then have been the site's permanent revocation.
- **Cost:** A site that has returned after a removal keeps its old cutoff. If its second removal is interrupted and resumed with the flag, the command exits with 1 even if that run had revoked nothing.
  Another copy of the directory that knows no host of the site still exits with 0.
- **Test:** `TestPlanThatKeepsRevokedClientsSaysSo` in internal/admin/provision.
- **s4raise-5:** A model-run tester of this fix got the needless exit code 1 after an interrupted removal, its undo, and a later removal. The plan counts the hosts of any earlier cutoff. It is open, and has no test.
