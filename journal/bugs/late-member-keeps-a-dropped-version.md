# A new member that was down until the closing epoch kept a version that `recover` had dropped

- **ID:** tools1-12, core1-2. **Promises:** B1, A9. **Status:** fixed.
- **Found by:** model-run testers of the operator's tools and of the core.
- **Symptom:** The member acknowledged a later write without storing it, and was named a suspect.
- **Cause:** The catch-up checked the copy ahead only in the epoch in which the member joined.
- **Fix:** It checks every incomplete member.
- **Test:** `TestMemberThatJoinsLateDiscardsADroppedVersion` in internal/harness/simulation; mutation `only-a-joining-member-is-checked`. The reproduction on real processes and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
