# shellcheck shell=bash
# Each create.sh sources this file, which starts a cluster of the binary in its first argument.
set -euo pipefail
maskstore=$(realpath "$1")
cd "$(dirname "$0")"
directory=$(mktemp -d)
"$maskstore" dev --dir "$directory/cluster" --faults 1 --base-port 0 >"$directory/log" &
trap 'kill $!; wait; rm -r "$directory"' EXIT
until grep -qs '^ready' "$directory/log"; do sleep 0.2; done
export MASKSTORE_CONFIG=$directory/cluster/admin.toml

print_allergy() { # id, patient, code
	printf '{"resourceType":"AllergyIntolerance","id":"%s","patient":{"reference":"Patient/%s"},"code":"%s","note":"<é>","dose":1.0}\n' "$@"
}

import_lines() { # flags
	cat >"$directory/export.ndjson"
	"$maskstore" import "$@" "$directory/export.ndjson"
}

edit_list() { # patient, sed script
	local key=Patient/$1/AllergyIntolerance
	"$maskstore" get --version-file "$directory/version" "$key" | sed "$2" >"$directory/value"
	"$maskstore" put --if-version "$(cat "$directory/version")" "$key" "$directory/value"
}

export_fixture() {
	"$maskstore" export --force records.backup
	cp "$directory/cluster/secrets.toml" .
}
