# `settle` and `recover` failed at a round trip above 1 s

- **ID:** recovery-lead-9. **Promises:** F5. **Status:** fixed.
- **Found by:** a model's reading of the code, and then a scripted simulation.
- **Symptom:** Both reported that no write quorum answered.
- **Cause:** A server counted as silent after 1 s, so the first reply ended the wait for all others. Above 2 s, the confirmation of a write had also expired when it arrived.
- **Fix:** Silence also needs twice the shortest round trip so far. A confirmation may take two such round trips for the members that report inspections, as it does in a client.
- **Test:** `TestSettleFinishesAtALongRoundTrip` and `TestRecoverFinishesAtALongRoundTrip` in internal/harness/simulation; mutations `distant-servers-are-silent` and `late-confirmation-*`.
- **Cost:** None below a round trip of 0.5 s. The commands' requests still time out after 3 s.
- **Failed attempts:** Without any time limit for those members, `TestSettleCountsNoConfirmationFromBeforeALostDisk` failed: a restarted and refilled member counted.
