#!/usr/bin/env bash
# Makes the backup in this directory, which holds import's own records in format 1.
#
# Usage: create.sh MASKSTORE, where MASKSTORE is the binary of commit 10a8415
# shellcheck source=internal/admin/bulk/testdata/fixture.sh
source "$(dirname "$0")/../fixture.sh"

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
export_fixture
