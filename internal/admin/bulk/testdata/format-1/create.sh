#!/usr/bin/env bash
# Makes the backup in this directory, which holds import's own records in format 1.
#
# Usage: create.sh MASKSTORE, where MASKSTORE is the binary of commit 10a8415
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

{
	print_allergy a 0 peanut
	print_allergy b 0 latex
	print_allergy c 1 egg
	print_allergy d 2 soy
	print_allergy e 3 milk
	print_allergy f 4 fish
	echo '{"resourceType":"Medication","id":"1","code":"warfarin"}'
} | import_lines --source north --complete --exported-at 2026-01-01T00:00:00Z
printf 'source_id,patient_id\n7,0\n' >"$directory/map.csv"
{
	print_allergy a 7 penicillin
	echo '{"resourceType":"Patient","id":"7","code":"first"}'
} | import_lines --source south --patient-map "$directory/map.csv"
edit_list 1 s/egg/egg-edit/
edit_list 2 s/soy/soy-edit/
edit_list 3 's/,"entry".*/}/'

# This updates a, removes f, and leaves the removal of d as a conflict.
{
	print_allergy a 0 nuts
	print_allergy b 0 latex
	print_allergy c 1 egg
	print_allergy e 3 milk
} | import_lines --source north --complete --exported-at 2026-01-03T00:00:00Z || [[ $? == 6 ]]
"$maskstore" export --force records.backup
cp "$directory/cluster/secrets.toml" .
