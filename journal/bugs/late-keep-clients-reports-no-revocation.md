# A late `--keep-clients` reports a site with revoked clients as not revoked

- **ID:** s4gate-5. **Promises:** M10. **Status:** open. No release prints that line then.
- **Found by:** a model-run tester of erasure, revocation and moves, on real processes.
- **Symptom:** `cluster apply` was killed between the revocation of a site's clients and the closing epoch. The resumption with `--keep-clients` printed `is not revoked, and has 0 certificates`, and exited with 0. The site's workstation was refused.
- **Cause:** `PlanSiteRemoval` counts only valid certificates, and does not consult the site's client cutoff.
- **Rule that would fix it:** A plan that keeps a site's clients names those that the list already revokes, and the command exits with 1.
- **Test:** `TestPlanThatKeepsRevokedClientsSaysSo` in internal/admin/provision is an expected failure.
