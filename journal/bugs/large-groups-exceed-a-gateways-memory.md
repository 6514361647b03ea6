# With large groups a gateway exceeded its memory without any fault

- **ID:** 0.6 stress-7. **Promises:** H8, LA9. **Status:** fixed.
- **Found by:** a model-run tester of stress and transport.
- **Symptom:** With groups of 62, sixteen PUTs of 4 MiB took a gateway to 850 MiB.
- **Cause:** A write reserved 11 copies of its value, whatever the size of the group.
- **Fix:** It reserves one for each member, and one more. The script then peaked at 367 MiB.
- **Test:** `TestWriteReservesACopyForEachMemberOfALargeGroup` in internal/gateway.
- **Cost:** Fewer large writes run at once in groups above ten.
