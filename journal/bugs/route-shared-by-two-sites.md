# A running client never heard a server again after its site had changed and changed back

- **ID:** network-16. **Promises:** F5, M2, A1. **Status:** fixed.
- **Found by:** a model-run tester of the network.
- **Symptom:** Agents and gateways got no reply from that server until they restarted.
- **Cause:** The engine had one peer for each ID, site and address, and the transport one route for each ID and address. The second peer took over the route's replies, and the engine later returned to the first.
- **Fix:** Each link has its own route. Only a saved cookie is still found without the site.
- **Test:** `TestTransportReachesAServerWhoseSiteChangesBack` in internal/harness/simulation; mutation `links-share-a-route`. Each reproduction on real processes passes, and so does its control.
- **Cost:** One handshake when a server changes its site.
- **Failed attempts:** None.
