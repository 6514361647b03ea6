# During the upgrade, an earlier client resent the whole request table

- **ID:** s2disk-4. **Promises:** UP1, F5. **Status:** fixed. It was new since cde44df9. **Found by:** a model-run tester of old disks and request IDs.
- **Symptom:** After 27,000 patches through an upgraded gateway, each patch through one of cde44df9 sent 2.6 MB, and timed out at 2 Mbit/s.
- **Cause:** That client omits the stamp from its Store like any other group, and servers no longer expanded a stamp.
- **Fix:** Servers expand it. Upgraded clients still do not omit it.
- **Test:** `TestTableThatOmitsItsStampExpands` in internal/protocol/requesttable.
- **Cost:** None.
