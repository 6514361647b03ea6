#!/usr/bin/env bash
# Makes the backup in this directory. It has the ledgers of release 0.7.0, with one source for each way in which that
# release served a short list as complete. The chart of each such list has the name of its source.
#
# Usage: create.sh MASKSTORE, where MASKSTORE is the binary of commit e4e99052
# shellcheck source=internal/clinical/fhirimport/testdata/fixture.sh
source "$(dirname "$0")/../fixture.sh"

print_patient() { # id
	printf '{"resourceType":"Patient","id":"%s","code":"A","name":[{"family":"Lee","given":["Ann"]}],"birthDate":"1950-03-04"}\n' "$1"
}

print_chart() { # id
	print_patient "$1"
	print_allergy "$1" "$1" latex
}

import_request() { # source, day, request, flags
	cat >"$directory/export.ndjson"
	printf '{"transactionTime":"2026-01-0%sT00:00:00Z","request":"https://ehr.example/%s","output":[{"url":"export.ndjson"}]}' \
		"$2" "$3" >"$directory/manifest.json"
	"$maskstore" import --source "$1" --shared-patient-ids --max-removals 9 --manifest "$directory/manifest.json" "${@:4}" || [[ $? == 6 ]]
}

server="\$export?_type=Patient,AllergyIntolerance"
group=Group/1/$server
since=_since=2026-01-01T00:00:00Z

# Only these two charts are proven.
print_chart complete | import_request proven 1 "$server" --complete
print_patient empty | import_request proven 2 "$server&$since"

print_chart group | import_request group 1 "$group" --complete
print_chart until | import_request until 3 "$server&_since=1970-01-01T00:00:00Z&_until=2026-01-02T00:00:00Z"
print_chart filter | import_request filter 1 "$server&_typeFilter=AllergyIntolerance%3Fcategory%3Dfood" --complete
print_chart active | import_request active 1 "$server&_typeFilter=AllergyIntolerance%3Fclinical-status%3Dactive" --complete
print_chart files | import_lines --source files --shared-patient-ids --complete --exported-at 2026-01-01T00:00:00Z
print_chart gap | import_request gap 1 "$server" --complete
print_patient gap | import_request gap 3 "$server&_since=2026-01-02T00:00:00Z" --allow-gap

# These patients of the proven source leave a second one, which knows their allergies.
for source in left omitted; do
	request=$group
	[[ $source == left ]] || request=$server
	print_patient "$source" | import_request proven 2 "$server&$since"
	(print_chart "$source" && print_chart "other-$source") | import_request "$source" 1 "$request" --complete
	print_chart "other-$source" | import_request "$source" 2 "$request" --complete
done

export_fixture
