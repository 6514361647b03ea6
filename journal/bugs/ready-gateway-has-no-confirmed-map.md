# A gateway is ready although it cannot confirm its map

- **ID:** gateway-lead-6. **Promises:** H10, R12. **Status:** fixed.
- **Found by:** reading.
- **Symptom:** A new gateway reached its cluster's only group, but not the other six of twelve sites. `/readyz` responded 200, and every request got 503.
- **Cause:** `CheckHealth` queried the servers directly, without the confirmation that every operation needs.
- **Fix:** A sampled partition counts only once the map is confirmed for its records.
- **Test:** `TestCheckHealthRequiresAConfirmedMap` in the root package; mutation `health-check-skips-the-confirmation`. The reproduction and its control pass, and the gateway is ready 0.4 s after the sites return.
- **Cost:** The first check after a start waits for the confirmation.
- **Failed attempts:** None.
