# Replies in datagrams kept a dead connection from counting as silent

- **ID:** KB23. **Promises:** F5. **Status:** fixed.
- **Found by:** the simulator, and then a model-run tester on real processes.
- **Symptom:** A write of 120 KB whose connections died after its Query timed out, beside two small reads a second.
- **Cause:** Any reply of a server ended the silence of all its connections.
- **Fix:** The waiting large values have their own silence, which only their progress or their replies end. Smaller requests time out within seconds, and are then sent another way.
- **Test:** `TestOtherRepliesDoNotHideTheDeadConnectionOfALargeStore` in internal/rpc; mutation `any-reply-hides-a-dead-upload`. Each reproduction on real processes passes, and so does its control.
- **Cost:** A server whose disk needs over half of a large Store's timeout loses its connection once.
- **Failed attempts:** None.
