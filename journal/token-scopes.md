# Token scopes

In a trial of 0.4.0, a token named `pharmacy` deleted an allergy list, and the line `TOKEN pharmacy2 read-only` gave full access under a longer name.
Servers see only record IDs, so only a gateway can enforce a scope.

## Where scoped tokens are stored

| Option | Result |
|---|---|
| More fields on a line of `token_file` | Rejected. Release 0.4.0 takes the first field for a token with full access and the rest for a name, so a rollback would make the stored hash a valid token. `$(cat gateway.token)`, which the manual uses, would also break with the first `token add`. |
| One TOML file | Rejected. It needs a lock, and one syntax error either locks out every caller or blocks a revocation. |
| **One file for each token** | Adding is an exclusive link and revoking is an unlink, so no lock is needed. An invalid file affects one token. Release 0.4.0 ignores the directory, and so refuses those tokens. |
| Records in the cluster | Not built. All gateways would share them, but any workstation could create a token, and an outage would block a revocation. |

A token has 260 random bits, so SHA-256 suffices and the files may be public. That matters because operators run the command with `sudo`, while the gateway has its own account.
For the same reason `token revoke` overwrites a line of `token_file` in place: an atomic replacement would belong to root, and a gateway that cannot read the file keeps its previous tokens.

## Patterns

`path.Match` accepts `Patient/7*`, which matches patient 70, and gives `[` and `?` a meaning although keys may contain them. So a wildcard is a whole segment, and anything else with `*` is refused.

## One check

Every route reaches the store through `runOperation`, which calls `checkAccess` before each call. `TestNoRouteExceedsAScope` fails for a route without a case,
and `TestOnlyCheckedOperationsUseTheStore` for a function that uses the store without `runOperation`.
Requests with an unknown or expired token are not audited, because a caller without access could then fill the disk and stop the gateway.
