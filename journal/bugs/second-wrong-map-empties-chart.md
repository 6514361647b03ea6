# After two wrong maps, `--take-source` left an allergy in no chart

- **ID:** tools12-8. **Promises:** docs/cli.md, `withheld`. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** One map moved an allergy to a disputed chart, and the next its Patient to another. `--take-source` then removed the allergy from its own chart.
- **Cause:** The withheld move kept only the first map's target, which was no longer disputed.
- **Fix:** When a map moves the resource on from that target, the withheld move gets the new target too.
- **Test:** `TestWithheldMoveFollowsASecondWrongMap` in internal/admin/fhirimport; mutation `withheld-move-keeps-its-first-target`.
- **Cost:** One more sort entry for each remapped row.
- **Failed attempts:** None.
