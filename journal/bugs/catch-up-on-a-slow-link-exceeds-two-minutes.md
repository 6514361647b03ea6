# A catch-up over a slow link takes over two minutes

- **ID:** s4checks-1. **Promises:** F5, A1. **Status:** open. No answer was wrong. **Found by:** a model-run tester, with the script of [disks-6](catch-up-stalls-on-a-slow-link.md) on real processes.
- **Symptom:** Ten servers with 16,384 partitions restart, and the agent's link has 4 Mbit/s. In two of two runs at 451e203b, some were not active after 120 s. A read succeeded by then.
  Release 0.6.0 passed its one run, with about 15 s to spare. The link carried 81 and 75 MB, against 73 MB.
- **Cause:** Not traced. In both releases the agent repeats catch-ups whose summaries have timed out. These runs do not show whether this release is slower, or when it finishes.
- **Test:** None. `TestSummariesPassASlowLink` does not show it.
- **Failed attempts:** None.
