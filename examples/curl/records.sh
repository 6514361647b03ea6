#!/bin/sh
# Edits, reads and deletes an allergy list through the gateway. Needs curl 7.76 or later.
# Usage: records.sh GATEWAY_URL TOKEN_FILE
set -eu
gateway_url=${1:?usage: records.sh GATEWAY_URL TOKEN_FILE}
token=$(cat "${2:?usage: records.sh GATEWAY_URL TOKEN_FILE}")
encoded_key=Patient%2F1042%2FAllergyIntolerance

# The header comes from standard input, so that the token does not appear in the process list.
# The gateway sends no redirect, so one is an error.
call_gateway() {
	printf 'Authorization: Bearer %s\n' "$token" | curl --silent --show-error --location --max-redirs 0 --header @- "$@"
}

# By these headers, the gateway notices that a proxy has repeated the request, or changed its path.
call_record() {
	request_id=$(od -A n -N 16 -t x1 /dev/urandom | tr -d ' \n')
	call_gateway --header "Maskstore-Request-Id: $request_id" --header "Maskstore-Key: $encoded_key" \
		"$@" "$gateway_url/v1/records/$encoded_key"
}

# Creates the list, unless it exists already: the gateway then responds 412.
status=$(call_record --request PUT --header 'If-None-Match: *' --data '{"allergies":[]}' \
	--output /dev/null --write-out '%{http_code}')
if [ "$status" != 204 ] && [ "$status" != 412 ]; then
	echo "creating the list ended with status $status" >&2
	exit 1
fi

# Appends a JSON value to the list, and keeps whatever other writers add at the same time.
# After status 504 the patch may still take effect, so repeating it can add the value twice.
add_allergy() {
	call_record --fail-with-body --request PATCH --header 'Content-Type: application/json-patch+json' \
		--data '[{"op":"add","path":"/allergies/-","value":'"$1"'}]'
}

add_allergy '"penicillin"'
add_allergy '"latex"'
header_file=$(mktemp)
trap 'rm -f "$header_file"' EXIT
if ! value=$(call_record --fail-with-body --dump-header "$header_file") || ! grep -qi '^Maskstore-Writer:' "$header_file"; then
	printf 'expected a record with the header Maskstore-Writer, got: %s\n' "$value" >&2
	exit 1
fi
printf '%s\n' "$value"
call_gateway --fail-with-body --header 'Content-Type: application/json' \
	--data '{"keys":["Patient/1042/AllergyIntolerance","Patient/1042/MedicationRequest"]}' \
	"$gateway_url/v1/batch-read"
call_record --fail-with-body --request DELETE
call_record --output /dev/null --write-out 'after delete: %{http_code}\n'
