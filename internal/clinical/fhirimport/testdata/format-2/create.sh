#!/usr/bin/env bash
# Makes the backup in this directory, which holds import's own records in format 2.
#
# Usage: create.sh MASKSTORE, where MASKSTORE is the binary of commit 5295b29
# shellcheck source=internal/admin/bulk/testdata/fixture.sh
source "$(dirname "$0")/../fixture.sh"

{
	print_allergy a 0 peanut
	print_allergy b 1 egg
	print_allergy c 2 soy
	echo '{"resourceType":"Medication","id":"1","code":"warfarin"}'
} | import_lines --source north --complete --exported-at 2026-01-01T00:00:00Z
printf 'source_id,patient_id\n7,0\n' >"$directory/map.csv"
print_allergy a 7 penicillin | import_lines --source south --patient-map "$directory/map.csv" --exported-at 2026-01-01T00:00:00Z
edit_list 1 s/egg/egg-edit/

# Run north-2 updates a, removes c, and leaves the update of b as a conflict.
{
	print_allergy a 0 nuts
	print_allergy b 1 yolk
} | import_lines --source north --complete --max-removals 1 --exported-at 2026-01-03T00:00:00Z || [[ $? == 6 ]]
export_fixture
