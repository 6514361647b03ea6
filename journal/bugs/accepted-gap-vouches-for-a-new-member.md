# An accepted gap vouches for a new member's history

- **ID:** s4client-4. **Promise:** FH4, I20. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A `Group`'s increment was late, so the next one was imported with `--allow-gap`, as the refusal advises. Its new member got no conflict. After the import of the late export, that member's allergies had the total 0.
- **Cause:** `AllowsGap` also states that the export has its new members' history: it turns off `newGroupMembers`, and sets `proof.Members`.
- **Fix** (see [the rule](../joining-patients.md)): Only `--member-history` states that an export has its new members' history. **Cost:** one more flag.
- **Test:** `TestAcceptedGapProvesNoHistoryOfANewMember`.
