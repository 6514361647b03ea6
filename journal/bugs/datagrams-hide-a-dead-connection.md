# Replies in datagrams kept a dead connection from counting as silent

- **ID:** KB23, transport2-2. **Promises:** F5. **Status:** fixed.
- **Found by:** the simulator, and then a model-run tester on real processes.
- **Symptom:** A write of 120 KB whose connections died after its Query timed out, beside two small reads a second.
- **Cause:** Any reply of a server ended the silence of all its connections.
- **Fix:** The waiting large values have their own silence, which only an upload's progress or the oldest one's reply ends. Smaller requests time out within seconds, and are then sent another way.
- **Test:** `TestOtherRepliesDoNotHideTheDeadConnectionOfALargeStore` and `TestLaterLargeTransfersDoNotHideTheDeadConnectionOfALargeStore` in internal/rpc; mutations `any-reply-hides-a-dead-upload` and `later-upload-hides-a-dead-one`. Each reproduction on real processes passes, and so does its control.
- **Cost:** A server whose disk needs over half of a large Store's timeout loses its connection once. Larger values need [a rule of their own](large-store-keeps-a-dead-connection.md) to meet the default deadline.
- **Failed attempts:** At first any large transfer ended that silence, so a second writer on new connections still hid the dead ones.
