#!/usr/bin/env bash
# Creates admin-0.3.0.zip with the binary of commit 5295b29: an admin directory after two key rotations and
# the revocations of an ID and a site. Its keys and secrets protect nothing.
# Usage: create-admin-0.3.0.sh MASKSTORE_BINARY OUTPUT.zip
set -euo pipefail
maskstore=$(realpath "$1") output=$(realpath "$2")
cd "$(mktemp -d)"
export MASKSTORE_CONFIG=cluster/admin.toml
"$maskstore" dev --dir cluster --faults 1 --group-size 6 --base-port 0 >dev.log &
dev_pid=$!
trap 'kill "$dev_pid"; wait; rm -r "$PWD"' EXIT
until grep -q ^ready dev.log; do kill -0 "$dev_pid"; sleep 0.2; done

for _ in 1 2; do
  "$maskstore" key activate "$("$maskstore" key add | sed -n 's/.*key activate //p')"
done
for id in valid stolen; do "$maskstore" bundle client --id "$id" --site site-1 --dir "$id"; done
"$maskstore" bundle client --id breached --site clinic --unlisted-site --dir breached
"$maskstore" cert revoke stolen
"$maskstore" cert revoke --site clinic
(cd cluster && python3 -m zipfile --create "$output" admin admin.toml ca.crt cluster.map secrets.toml)
