#!/usr/bin/env bash
# Creates release-0.4.0.zip with the binary of commit 26edd99. fixture.sh has the usage.

# send_request KEY REQUEST_ID [CURL_FLAG...] writes KEY through the gateway. The value is the request ID.
send_request() {
  printf %s "$2" >"expected/$1"
  curl --fail --silent -X PUT -H "Authorization: Bearer $(cat cluster/gateway.token)" -H "Maskstore-Request-Id: $2" \
    "${@:3}" --data-binary "@expected/$1" "http://127.0.0.1:$base_port/v1/records/$1"
}

# Each record's log gets the tags of two requests, so a repetition of the first would erase the second.
write_requests() {
  send_request unconditional-requests first
  send_request unconditional-requests second
  send_request conditional-requests first -H 'If-None-Match: *'
  save_version conditional-requests
  send_request conditional-requests second -H "If-Match: \"$(cat versions/conditional-requests)\""
  save_version conditional-requests
}

. "$(dirname "$0")/create-0.3.0.sh"
