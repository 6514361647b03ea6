#!/bin/sh
# Writes, reads and deletes an allergy list through the gateway.
# Usage: records.sh GATEWAY_URL TOKEN_FILE
set -eu
gateway_url=${1:?usage: records.sh GATEWAY_URL TOKEN_FILE}
token=$(cat "${2:?usage: records.sh GATEWAY_URL TOKEN_FILE}")
record_url=$gateway_url/v1/records/Patient%2F1042%2FAllergyIntolerance

# The header comes from standard input, so that the token does not appear in the process list.
call_gateway() {
	printf 'Authorization: Bearer %s\n' "$token" | curl --silent --show-error --header @- "$@"
}

call_gateway --fail-with-body --request PUT --data-binary '{"allergies":["penicillin"]}' "$record_url"
call_gateway --fail-with-body --write-out '\n' "$record_url"
call_gateway --fail-with-body --header 'Content-Type: application/json' \
	--data '{"keys":["Patient/1042/AllergyIntolerance","Patient/1042/MedicationRequest"]}' \
	"$gateway_url/v1/batch-read"
call_gateway --fail-with-body --request DELETE "$record_url"
call_gateway --output /dev/null --write-out 'after delete: %{http_code}\n' "$record_url"
