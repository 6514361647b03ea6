#!/usr/bin/env bash
# Makes the backup in this directory. It has version 3, and holds import's own records in the formats 2 and 3,
# with each kind of conflict about a patient's identity.
#
# Usage: create.sh MASKSTORE, where MASKSTORE is the binary of commit 26edd99
# shellcheck source=internal/admin/bulk/testdata/fixture.sh
source "$(dirname "$0")/../fixture.sh"

print_patient() { # id, name, year of birth
	printf '{"resourceType":"Patient","id":"%s","code":"%s","name":[{"family":"%s"}],"birthDate":"%s-03-04"}\n' "$1" "$2" "$2" "$3"
}

print_chart() { # id, name, year of birth, allergy
	print_patient "$@"
	print_allergy "$4" "$1" "$4"
}

import_day() { # source, day, flags
	import_lines --source "$1" --exported-at "2026-01-0$2T00:00:00Z" "${@:3}" || [[ $? == 6 ]]
}

import_south() { # day, rows of the patient map
	printf '%s\n' source_id,patient_id "${@:2}" >"$directory/map.csv"
	import_day south "$1" --patient-map "$directory/map.csv"
}

{
	print_chart 0 Adams 1940 peanut
	print_chart 1 Baker 1941 egg
	print_chart 2 Clark 1942 soy
	print_chart 3 Davis 1943 milk
	print_chart 4 Evans 1944 fish
	print_allergy wheat 5 wheat
	echo '{"resourceType":"Medication","id":"1","code":"warfarin"}'
} | import_day north 1 --complete

# South agrees about chart 0. It has other persons for the charts 1 and 2. Chart 4 takes the allergy of a person
# with only the same birth date. The charts 6 and 7 are south's alone.
{
	print_chart 10 Adams 1940 penicillin
	print_chart 11 Irwin 1951 sulfa
	print_chart 12 Jones 1952 iodine
	print_chart 14 Klein 1944 codeine
	print_chart 16 Lewis 1956 latex
	print_chart 17 Moore 1957 nickel
} | import_south 1 10,0 11,1 12,2 14,4 16,6 17,7

# Run south-2 confirms the identity in chart 2.
"$maskstore" import conflicts --source south --json >"$directory/conflicts" || [[ $? == 6 ]]
grep '"Patient/2/Patient"' "$directory/conflicts" >"$directory/confirmed"
"$maskstore" import --source south --confirm-identity "$directory/confirmed" || [[ $? == 6 ]]

# The map of run south-3 moves patient 17 to chart 8, without that patient's resources.
print_allergy aspirin 10 aspirin | import_south 2 10,0 11,1 12,2 14,4 16,6 17,8

# Run north-2 updates an allergy, and gives the ID 3 to another person.
{
	print_allergy peanut 0 nuts
	print_chart 3 Young 1993 pollen
} | import_day north 2
export_fixture
