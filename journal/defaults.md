# Defaults that the manual warned against

Every warning and caveat in the README and the manual of 0.1.0 was reread with one question: can following the defaults give a wrong result, a loss or a leak?

## Changed

| Caveat | Now |
|---|---|
| With b=1, do not use the default group of five. At n=9 a record can stay undecided. | Groups have 4b+2 members if there are that many sites. Sizes that can stall are refused. |
| Never reuse a bundle's data directory. | There is none; see [activation](activation.md). |
| Always give `--site`. The agents from `init` have no site. | The site is required, and checked against the map. A server's certificate is checked against the inventory when it joins. |
| Copy the secrets again after `key activate`. | The [map names the key](map-forks.md). |
| `cert list` shows only what was issued. | A renewed certificate stays listed, and so does each key of an ID. |
| Change few addresses at a time. | `cluster apply` checks the new addresses, gives the agents the map, says when clients need it, and prints `Done` only once every group serves. |
| Use one copy of the admin directory. | A [fork](map-forks.md) is detected, and `cluster reconcile` ends it. |
| `status` exits with 0 whenever the servers are active. | It fails on undecided records, on a server that no agent reaches, and on too many suspects. `--can-stop` needs an agent outside the stopped sites. |
| Inventory lines that start with `#`, or are above the header, are ignored. | One that describes a server is an error. Reading it would add a server that was commented out; ignoring it would remove one. |
| Secret files have mode 0600, if the transfer kept it. | `bundle install` sets it. |
| Concurrent edits are last-writer-wins. | Conditional writes |
| Import never merges, and is ordered by its hosts' clocks. `--conflicts` is a preview that writes. | Import by source and resource; `restore --dry-run` |
| `settle` completes whatever decrypts. | The administrator chooses. |

Two alerts were missing or too mild. A lost write quorum is now critical. It counts partitions, not servers, because during a membership change every receiving
server is `recovering` while all groups serve. Undecided records are critical after 5 minutes.

## Kept

| Caveat | Why |
|---|---|
| A write with an unknown outcome may take effect later. | No default can prevent that. |
| Clients are trusted; more than b liars, or several restored snapshots, can give a stale answer; fsync must work. | The fault model |
| Back up `secrets.toml`. | Only the operator has a second location. |
| Give clients the bundles of a new cluster only after the restore. | No client can reach that cluster until the operator makes its bundle. |
| `--can-stop` reserves nothing. | A stop costs availability only. |
| An unreachable server accepts a revoked certificate. | It cannot be told. The command fails until it confirms. |
| Revoke removed servers, and erase their disks. | Revoking by default would prevent undoing a change. The disks hold only ciphertext. |
| Monitoring has no authentication. | It is off by default, and shows no key or value. |
| `--omit-oversized`, `--omit-undecryptable` and `--overwrite` lose records. | None is a default. |
| Never point the harness at production. | It starts its own cluster unless given a configuration. |
| Sizes and access patterns are visible; the key exchange is not post-quantum. | A recording reveals what a server already knows. |
| A power loss can lose the last second of the audit log. | **Open.** A sync before each response would put the disk into every read; see [the audit log](audit-log.md). |
| On Windows, restrict a bundle's directory with an access control list. | **Open.** The files inherit the directory's list, and no Windows machine was available to test a change. |

## Inventory files

Of 47 variants of one inventory, as people and spreadsheets save them, 36 gave the same servers. Eight were refused with the line or the cause: control or
joining characters in a site, a Markdown fence, a missing or empty column, and no rows. Three changed a site's text on purpose, and were read as written.

## Packaging

`v1.0.0-rc1` became `1.0.0+rc1`, above the release; it is now `1.0.0~rc1`. Three of lintian's four errors are fixed. The fourth, a statically linked binary,
is the intent, and has an override. The manual pages come from the command definitions under a build tag, so the released binary does not link the generator.
