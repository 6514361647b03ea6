# Renewals and keys through the cluster

Each renewed certificate and each new value key had to be copied to every workstation. A host that missed a key refused to write.

| Decision | Alternative | Reason |
|---|---|---|
| An ordinary record for each host | An enrollment service, or a field of the map | A service needs the authority's key online. Every host downloads the whole map. A record is already replicated and voted on. |
| Its record ID has a marker, and servers refuse a client's writes of such IDs | A list of the IDs in the map, or a signature check by servers | The list grows with the fleet, and servers see only ciphertext. A host reads without a write-back, which is safe because no document withdraws anything. |
| The keys are encrypted to each host's own key | Encrypt each key under the previous one | A thief has the previous key, and could get the record from one breached server. |
| The host replaces its two files | Keep the updates in the state directory | Every loader would have to merge two sources, and an operator who looks at `certificate_file` would see an expired certificate. |
| A call that lacks a key fetches it and continues | Only poll | A host that was switched off would fail its first calls, and `key activate` would have to wait for the interval. |
| Hourly polling, and a check at the start if the certificate expires soon | Daily polling | Few workstations run for a whole day, and a command runs for milliseconds. 500,000 hosts make 139 reads/s (computed). |
| `key activate` requires a publication only once the cluster has had one | Always require it, or publish implicitly | Scripts for release 0.4.0 copy files, and may withhold a key from a host on purpose. |

The publisher reads the secrets before it confirms the revocation list. In the other order, a concurrent `cert revoke` and `key add` could deliver the new key to the revoked host's record.

The first version treated these records like any other in a backup. `restore --overwrite` then put back an older record, and a host that was switched off could not get the active key.
A publication in a new cluster also made it count as not empty, so its restore would have run without a suspension. Export and that check now skip the records.
