# Two spellings of one hospital got two votes

- **ID:** gateway-3. **Promises:** L8, F8. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** `init` accepted a site with two kinds of apostrophe as two sites, so two breached hospitals forged a value.
- **Cause:** The comparison ignored only Unicode punctuation, and lowered letters instead of folding them.
- **Fix:** Inventories, new servers and new certificates are compared by letters, marks and digits, after NFKC and case folding. Maps and lists keep the earlier comparison, so they still load.
- **Test:** `TestTwoSpellingsOfASiteAreRefused` in internal/admin/inventory, `TestNewServerCannotRespellASite` in internal/admin/provision. The reproduction and its control pass.
- **Cost:** A cluster that has both spellings must drop one spelling's servers in its next inventory.
- **Failed attempts:** None.
