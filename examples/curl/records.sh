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

# By this header, the gateway notices that a proxy has changed the path.
call_record() {
	call_gateway --header "Maskstore-Key: $encoded_key" "$@" "$gateway_url/v1/records/$encoded_key"
}

# With this header, the write takes effect once, even if curl or a proxy repeats it.
generate_request_id_header() {
	printf 'Idempotency-Key: %s' "$(od -A n -N 16 -t x1 /dev/urandom | tr -d ' \n')"
}

# Fails unless the status matches the regular expression $1, because a proxy's outage page may have status 200.
write_record() {
	expected_status=$1
	shift
	response=$(call_record --header "$(generate_request_id_header)" --write-out '\n%{http_code}' "$@")
	if ! printf '%s\n' "$response" | tail -n 1 | grep -Eqx "$expected_status"; then
		printf 'expected status %s, got: %s\n' "$expected_status" "$response" >&2
		exit 1
	fi
}

# Creates the list, unless it exists already: the gateway then responds 412.
write_record '204|412' --request PUT --header 'If-None-Match: *' --data '{"allergies":[]}'

# Appends a JSON value to the list, and keeps whatever other writers add at the same time.
add_allergy() {
	write_record 204 --request PATCH --header 'Content-Type: application/json-patch+json' \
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
results=$(call_gateway --header 'Content-Type: application/json' \
	--data '{"keys":["Patient/1042/AllergyIntolerance","Patient/1042/MedicationRequest"]}' \
	"$gateway_url/v1/batch-read")
case $results in
'{"records":'*']}') printf '%s\n' "$results" ;;
*)
	printf 'expected the results of a batch, got: %s\n' "$results" >&2
	exit 1
	;;
esac
etag=$(grep -i '^ETag:' "$header_file" | cut -d : -f 2- | tr -d ' \r')
write_record 204 --request DELETE --header "If-Match: ${etag:?the response has no ETag}"
call_record --output /dev/null --write-out 'after delete: %{http_code}\n'
