# Reads of 50 KB fail beside uploads on a link with a short queue

- **ID:** transport9-1. **Promises:** N7, F5. **Status:** open.
- **Found by:** a model-run tester of the transport's fixes. Release 0.3.0 does not have this bug.
- **Symptom:** At 20 Mbit/s with a downlink queue of 24 KiB, 23 of 70 GETs failed beside PUTs of 1.6 MB.
- **Cause:** A lookup behind an upload neither obeys nor sets the datagrams' size limit.
- **Fix:** None yet. A partly arrived reply could count as a large loss there.
- **Test:** None yet.
- **Cost:** None so far.
- **Failed attempts:** Removing both exemptions gave 0 failures in 135, but would bring back transport8-4.
