# Invented reads cause a gap in the audit when a server stops

- **ID:** audit-gap-beside-liars. **Status:** open. The gap is explicit, and no read was missing.
- **Found by:** a model-run tester of the archives.
- **Symptom:** Two liars attributed each of about 30 reads a second to another client. One correct server and one of four archives were then killed. `audit --client` had a gap from 45 s before that until 27 s after it. With liars that only omit reads, the same run had no gap, even with two dead servers. Each case ran once.
- **Probable cause:** `mayHaveHappened` counts a missing journal for every open report, although that journal was read until long after the report. The liars' reports of up to two periods of `resolutionTime` then become unconfirmed reads in one call of `writeLogs`, which exceeds `maxUnconfirmedReadCount`.
- **Possible fix:** Count a journal as missing only for the reports that can have a counterpart in its unread part.
