# Import's reports and watch print control characters

- **ID:** 0.6 access-6. **Promises:** one line for each event. **Status:** fixed.
- **Found by:** a model-run tester of access control.
- **Symptom:** A `medicationReference` with escape sequences cleared the operator's screen in `import conflicts`, and forged a line. `watch` printed U+009B, U+0085 and U+2028 unescaped.
- **Cause:** A conflict's resource was printed as it was stored. The verb `%#q` escapes no control character above U+007F.
- **Fix:** Keys and resources in import's reports are quoted as in `list`, and `watch` uses backquotes only for printable values.
- **Test:** `TestStoredTextCannotControlTheTerminal` in cmd/maskstore.
- **Cost:** None.
- **Failed attempts:** None.
