# A model-run trial of the manual

A model-run reader operated the store at commit c9d4140b with only the manual, the programs and `--help`. It read no source code or tests.
It used `dev` clusters of 10 and 11 servers on one machine, without load. No human operator took part.

## Results

| Task | Completed with the manual alone | What was run |
|---|---|---|
| [Tutorial](../docs/tutorial.md) | Yes | Every command, with `--base-port 0` and the gateway's port replaced |
| [Break-in](../docs/runbooks/break-in.md) | Yes, from three pages, and after one failed step | A stolen workstation's revocation, key rotation, audit and revert; a site's quarantine |
| [Server recovery](../docs/runbooks/server-recovery.md) | Yes, with one guess | A lost data directory; a lost disk that also held the bundle |
| [Certificates](../docs/runbooks/certificates.md) | Yes | Both ways to add a host; renewal for each role; a new private key; revocation by ID and by serial |
| [Membership](../docs/runbooks/membership.md) | Yes | Adding a server; removing a site |

No record was lost, and no read returned a wrong value.
The trial did not cover systemd, separate hosts, undecided records, or a restore from a backup beyond its dry run.

## Corrections

The reader ran the corrected procedures again on a new cluster.

| Finding | Correction |
|---|---|
| `--site site-3` failed on the recommended cluster of 11 servers, whose names are `s03` and `site-03`. | [Practice the runbooks](../docs/cli.md#practice-the-runbooks) gives those names. |
| The break-in runbook began with the permanent quarantine of a site. For one workstation, it had only a table cell, without the revocation command. | It has [six steps](../docs/runbooks/break-in.md#a-stolen-workstation) for that case. |
| A lost disk needed the server's bundle, of which the deployment page says to delete unneeded copies. The row for a lost bundle did not say that its `cert revoke` exits with 1, so the reader had to guess whether to continue. | [Replace a lost bundle](../docs/runbooks/server-recovery.md#replace-a-lost-bundle) has the steps and that exit code. |
| A quarantine exited with 0 although three certificates of `dev` have no site. The runbook says that it lists such hosts and exits with 1. | The practice section states the exception. |
| `cert list` omitted revoked certificates, and a revoked host failed as `unavailable`. The runbook said neither. | It says both, and names `--all`. |
| The practice section did not say how to get a workstation or an expiring certificate, or how to install a bundle. | It has a row for each. |
| `audit --client` printed `record` and an ID in place of a key. | [Investigations](../docs/investigations.md#reads) explains that. |
| The tutorial did not mention `--base-port`, the deletion in the second import, or that the demonstration has nine servers. | It mentions them. |

## A product bug

`audit`, `changes` and `revert` accepted a `--client` ID that was never issued. They printed an empty list and exited with 0, so a misspelled ID suggested that a thief had read and changed nothing.
They now exit with 1 after their output, which `TestStolenWorkstationIsListedAndReverted` checks.
