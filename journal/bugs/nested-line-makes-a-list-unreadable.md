# One deeply nested line made a list unreadable

- **ID:** s1client-15. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** After the import of a line with 9,999 levels, searches got 409, and an undo could not repair the list.
- **Cause:** The Bundle adds three levels, and the parsers accept 10,000.
- **Fix:** Import refuses a line with more than 9,000 levels.
- **Cost:** One more pass over each line above 18,000 bytes.
- **Test:** `TestDepthOfALineIsLimited`.
