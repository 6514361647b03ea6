# Trust anchor, host state and revocation

## One signing key

A host must not accept another cluster's map. A separate map key would be a second file to distribute, or a certificate extension to bind it.
Both keys would be in the same directory anyway. So the authority's Ed25519 key signs maps and revocation lists too. Those start with a line that names
their type, and a certificate starts with a DER tag, so no signature is valid for two purposes.

## A read-only state directory

A client must persist a newer map and never go back, but its bundle may be installed read-only.

| Option | Result |
|---|---|
| Fail the operation | Every membership change is an outage for that workstation. |
| Keep the map in memory | The next process starts from the old map and trusts it for up to 24 hours. |
| **Keep it in memory, and start with no confirmation** | Each process first hears from a majority of sites. One-shot commands are slower. |

The administrator's own maps are different: one that is sent but not saved could be signed again with other contents. `PublishMap` changes nothing unless the map is durable.

## Confirming a revocation

My first version counted a server as confirmed if it reported the list's version. Reading it again, I found this schedule: the admin directory is restored from a backup,
and signs a second list under a version that the servers already have. They ignore it and report that version, so the command succeeds and the certificate still works.

Using the time as the version would make the servers accept the new list, and drop the revocations that the backup lacks.
Now `cert revoke` fetches each server's list, signs the union, and compares entries to confirm. `TestRestoredAdministratorKeepsEarlierRevocations` runs the schedule.

## Revoking a site

A list of serials would grow with the site's workstations and miss a certificate that the restored directory does not know. An entry therefore names the site and a time.
Certificate times have a resolution of one second, so a replacement that is issued within the same second would be revoked from the start. The issuer dates it
after the latest entry. It is still valid at once, because every certificate is backdated by an hour for clock skew.

## Value key rotation

With one step, the first client to get a new key writes values that the others cannot read. So `key add` and `key activate` are separate. A key's ID is a hash
of the key: a damaged secrets file is then refused, instead of encrypting records under a key that nobody else has.
