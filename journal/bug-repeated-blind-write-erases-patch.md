# A blind write that a proxy repeats takes effect twice

- **ID:** gateway2-2. **Promises:** F1, B5, H1. **Status:** open.
- **Found by:** a model-run tester of the gateway and JSON Patch.
- **Symptom:** A gateway paused between storing a PUT and its response. Another caller patched that value. After 60 s nginx repeated the PUT on a second gateway, which erased the patch. Every response was 204.
- **Cause:** A blind write leaves no trace of its request ID, so the second gateway cannot distinguish the copy from a new write.
- **Fix:** None in the gateway. The manual's nginx configuration now has `proxy_next_upstream off`, so the caller gets an unknown outcome. Any proxy or library that repeats blind writes still causes the loss.
- **Test:** `TestRepeatedBlindWriteTakesEffectOnce` in internal/gateway is expected to fail. The reproduction and its control pass with that line added to their configuration, counting lost patches whatever the PUT's status.
- **Cost:** With that configuration, a request to a failed gateway gets 502 or 504 instead of going to the next one, even a read.
- **Failed attempts:** None was implemented. A tag in the log of winners does not suffice, because the second copy has no ETag that names the slot of the first. A fix needs a durable record of each blind write's ID, which is a new format and a further round.
