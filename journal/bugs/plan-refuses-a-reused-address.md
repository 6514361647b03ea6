# A cluster of exactly n sites could not move an address to another site

- **ID:** admin-19. **Promises:** M2. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** `cluster apply` failed with `site count is 9`, although the inventory had ten sites.
- **Cause:** A step changed one site at a time. The addition alone repeated an address, and the removal alone left too few sites.
- **Fix:** A removed server leaves in the step that reuses its address.
- **Test:** `TestPlanMovesAnAddressToAnotherSite` in internal/admin/membership. The reproduction on real processes and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
