# A revoked name stays revoked

## Problem

Release 0.4.0 revoked an ID or a site up to a cutoff, so that the name could be certified again. An administrator's directory that was restored
from a backup does not know the later certificates, and so cannot choose a cutoff that covers them (keys-lead-4) or recognize their keys (keys-lead-1).
Earlier fixes had added postdated certificates, a second form of site entry, three levels of "coverage", and up to three revocations in one quarantine.

Two related faults had the same form: the command could not tell two situations apart, and then succeeded. A bundle was made without any answer from the servers (agents3-7).
A site that had left the map kept its workstations' access.

## Options

| Option | Result |
|---|---|
| A cutoff one hour ahead | It covers only clocks that were at most an hour fast. |
| A record of each issuance on the servers | `cert issue` would need a write quorum, although it must work when the servers' certificates have expired. Not built. |
| A cutoff in the year 9000 | Chosen. Both expected failures pass. Hosts of 0.4.0 enforce it unchanged, so the list needs no new format. It deletes the mechanisms above. |
| Treating stored cutoffs as permanent too | It would revoke every host that was legitimately readmitted before the upgrade. Rejected: stored cutoffs keep their meaning, and repeating the revocation makes one permanent. |

## Costs

A replacement host needs `--serial` or a new ID, and a readmitted site needs a new name. No client bundle can be made before the servers run.

Revoking servers can no longer be undone, and a data directory belongs to one ID. A wrong list of IDs could therefore make records unreachable for good.
The command refuses a selection that takes a group's write quorum, unless it gets `--accept-outage`.

## Removed sites

`cluster apply` revokes a site after the last epoch, because its servers supply their copies until then. The map then no longer names the site,
so the command first saves its intent in `removed-sites.json`, and a repetition finishes it. The map's history could not replace that file: it does not say whether the operator kept the clients.

A site with no known certificate but those of its servers keeps its name. Otherwise removing the only server of a site could never be undone.
A restored directory may not know the site's workstations, so the list gains the entry `clients/SECONDS/SITE`, which revokes the site's other roles up to that time.

The time is an hour ahead, because a certificate is valid from an hour before its issuance. It therefore covers every certificate that is valid at the removal, and their renewals.
A certificate that is issued for the site within that hour is postdated. A permanent cutoff would need no clock, but the returned site could never have a workstation.
