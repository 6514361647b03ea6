#!/bin/sh
# Edits, reads and deletes an allergy list through the gateway. Needs curl 7.84 or later.
# Usage: records.sh GATEWAY_URL TOKEN_FILE
set -eu
gateway_url=${1:?usage: records.sh GATEWAY_URL TOKEN_FILE}
token=$(cat "${2:?usage: records.sh GATEWAY_URL TOKEN_FILE}")
record_url=$gateway_url/v1/records/Patient%2F1042%2FAllergyIntolerance

# The header comes from standard input, so that the token does not appear in the process list.
call_gateway() {
	printf 'Authorization: Bearer %s\n' "$token" | curl --silent --show-error --header @- "$@"
}

list_file=$(mktemp)
trap 'rm -f "$list_file"' EXIT

# Appends a line to the list. If another writer changes the list in between, the gateway responds 412 and the edit starts again.
add_allergy() {
	for attempt in 1 2 3 4 5 6 7 8; do
		response=$(call_gateway --output "$list_file" --write-out '%{http_code} %header{etag}' "$record_url")
		case $response in
		'200 "'*) condition="If-Match: ${response#200 }" ;;
		'404 ') condition='If-None-Match: *' && : >"$list_file" ;;
		*) break ;;
		esac
		printf '%s\n' "$1" >>"$list_file"
		response=$(call_gateway --request PUT --header "$condition" --data-binary "@$list_file" \
			--output /dev/null --write-out '%{http_code}' "$record_url")
		[ "$response" != 204 ] || return 0
		[ "$response" = 412 ] || break
	done
	echo "attempt $attempt ended with status $response" >&2
	return 1
}

add_allergy penicillin
add_allergy latex
call_gateway --fail-with-body "$record_url"
call_gateway --fail-with-body --header 'Content-Type: application/json' \
	--data '{"keys":["Patient/1042/AllergyIntolerance","Patient/1042/MedicationRequest"]}' \
	"$gateway_url/v1/batch-read"
call_gateway --fail-with-body --request DELETE "$record_url"
call_gateway --output /dev/null --write-out 'after delete: %{http_code}\n' "$record_url"
