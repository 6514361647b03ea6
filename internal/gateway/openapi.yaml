openapi: 3.0.3
info:
  title: maskstore gateway
  version: "1"
  description: |
    Linearizable reads and writes of single records. To edit a record, send a PATCH, or read it and
    send its ETag in If-Match; a PUT without a condition replaces whatever the record holds. Status 404 always
    means that the servers' vote found no record; an outage or a wrong path never produces it.
servers:
  - url: http://127.0.0.1:7480
security:
  - bearerToken: []
paths:
  /v1/records/{key}:
    parameters:
      - name: key
        in: path
        required: true
        description: 1 to 512 bytes of UTF-8, percent-encoded. It is decoded once and never normalized.
        schema: {type: string, minLength: 1, maxLength: 512}
        example: Patient/1042/AllergyIntolerance
      - name: If-Match
        in: header
        description: Proceed only if the record has one of these ETags, which may be that of a 404, or exists for *. See RFC 9110.
        schema: {type: string, minLength: 1}
      - name: If-None-Match
        in: header
        description: Proceed only if the record has none of these ETags, or is absent for *. See RFC 9110.
        schema: {type: string, minLength: 1}
      - name: Maskstore-Key
        in: header
        description: >-
          The percent-encoded key again. If a proxy has changed the key in the path, the request gets 400.
          Behind a proxy, a key whose slashes are not percent-encoded needs this header.
        schema: {type: string}
    get:
      operationId: getRecord
      summary: Read a record
      parameters:
        - name: Maskstore-Allow-Incomplete
          in: header
          description: If true, an incomplete list is returned with the status 200 instead of 409.
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: The value, byte for byte.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
            Maskstore-Incomplete:
              description: Present if the list may lack resources, because no export covers it or an import could not store them.
              schema: {type: boolean}
            Maskstore-Writer:
              description: The certificate ID of the client that wrote the value.
              schema: {type: string}
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        "304": {$ref: "#/components/responses/NotModified"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/IncompleteList"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Problem"}
    head:
      operationId: getRecordVersion
      summary: Read a record's version
      responses:
        "200":
          description: The record exists.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
        default:
          description: The status that GET would have, without a body.
    put:
      operationId: putRecord
      summary: Write a record
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Actor"
        - $ref: "#/components/parameters/Correction"
        - name: Maskstore-Allow-Empty
          in: header
          description: Must be true if the body is empty.
          schema: {type: boolean, default: false}
      requestBody:
        description: The value, 0 to 4 MiB. Its content type is not stored.
        content:
          application/octet-stream:
            schema: {type: string, format: binary, maxLength: 4194304}
      responses:
        "204": {$ref: "#/components/responses/Written"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "428": {$ref: "#/components/responses/RequestIDRequired"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: patchRecord
      summary: Apply a JSON Patch to a record
      description: |
        Concurrent patches are all applied, each at most once. An operation that removes, moves or overwrites
        anything at or below an array element must follow a test of that element. The ETag is the first version that includes the patch.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Actor"
        - $ref: "#/components/parameters/Correction"
      requestBody:
        required: true
        description: An RFC 6902 JSON Patch of up to 4 MiB.
        content:
          application/json-patch+json:
            schema:
              type: array
              maxItems: 1000
              items:
                type: object
                required: [op, path]
                properties:
                  op: {type: string, enum: [add, remove, replace, move, copy, test]}
                  path: {type: string}
                  from: {type: string}
                  value: {nullable: true}
      responses:
        "204": {$ref: "#/components/responses/Written"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/PatchConflict"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "428": {$ref: "#/components/responses/RequestIDRequired"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteRecord
      summary: Delete a record, whether or not it exists
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Actor"
      responses:
        "204": {$ref: "#/components/responses/Written"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "428": {$ref: "#/components/responses/RequestIDRequired"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/batch-read:
    post:
      operationId: readRecords
      summary: Read several records
      description: Each read is linearizable by itself. The batch is not a snapshot.
      parameters:
        - name: Maskstore-Allow-Incomplete
          in: header
          description: If true, the result for an incomplete list has status 200 and the property incomplete, instead of status 409.
          schema: {type: boolean}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [keys]
              properties:
                keys:
                  type: array
                  minItems: 1
                  maxItems: 1000
                  items: {type: string}
      responses:
        "200":
          description: One result for each key, in the same order. Check each result's status.
          content:
            application/json:
              schema:
                type: object
                required: [records]
                properties:
                  records:
                    type: array
                    items: {$ref: "#/components/schemas/BatchResult"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Problem"}
  /fhir/metadata:
    get:
      operationId: getCapabilities
      tags: [FHIR]
      summary: Return the CapabilityStatement of the FHIR R4 API
      responses:
        "200":
          description: The supported types, interactions and search parameters.
          content: &resource
            application/fhir+json:
              schema: {$ref: "#/components/schemas/Resource"}
        default: {$ref: "#/components/responses/OperationOutcome"}
  /fhir/{type}:
    parameters:
      - $ref: "#/components/parameters/ResourceType"
    get:
      operationId: searchResources
      tags: [FHIR]
      summary: Search one patient's resources
      description: An outage, an unknown patient or an incomplete list is an error, never an empty Bundle.
      parameters:
        - name: patient
          in: query
          description: ID or Patient/ID. It is required unless subject or _id names the patient.
          schema: {type: string}
        - $ref: "#/components/parameters/SearchParameters"
        - $ref: "#/components/parameters/AllowIncompleteList"
      responses: &searchResponses
        "200":
          description: A Bundle of the type searchset.
          content: *resource
        default: {$ref: "#/components/responses/OperationOutcome"}
    post:
      operationId: createResource
      tags: [FHIR]
      summary: Add an AllergyIntolerance, a Condition or a MedicationRequest
      description: Without an Idempotency-Key, an equal body from the same token within 15 minutes is a repetition, and adds nothing.
      parameters:
        - name: If-None-Exist
          in: header
          description: A search, such as identifier=SYSTEM|VALUE. If one of the patient's resources matches, nothing is added.
          schema: {type: string, minLength: 1}
        - name: Idempotency-Key
          in: header
          description: All requests with the same text and body create one resource.
          schema: {type: string}
      requestBody: &resourceBody
        required: true
        description: The resource, up to 256 KiB.
        content: *resource
      responses:
        "200": {$ref: "#/components/responses/Resource"}
        "201": {$ref: "#/components/responses/Resource"}
        default: {$ref: "#/components/responses/OperationOutcome"}
  /fhir/{type}/{id}:
    parameters:
      - $ref: "#/components/parameters/ResourceType"
      - $ref: "#/components/parameters/ResourceID"
    get:
      operationId: readResource
      tags: [FHIR]
      summary: Read a resource
      parameters:
        - $ref: "#/components/parameters/AllowIncompleteList"
      responses:
        "200": {$ref: "#/components/responses/Resource"}
        default: {$ref: "#/components/responses/OperationOutcome"}
    put:
      operationId: updateResource
      tags: [FHIR]
      summary: Replace an AllergyIntolerance, a Condition or a MedicationRequest
      description: The status is 412 if the resource has another version, unless it already has the content of the body.
      parameters:
        - name: If-Match
          in: header
          description: The ETag of the version that is replaced. It is required unless the body has meta.versionId.
          schema: {type: string, minLength: 1}
      requestBody: *resourceBody
      responses:
        "200": {$ref: "#/components/responses/Resource"}
        default: {$ref: "#/components/responses/OperationOutcome"}
  /fhir/Patient/{id}/{type}:
    get:
      operationId: searchCompartment
      tags: [FHIR]
      summary: Search one patient's resources, with the patient in the path
      parameters:
        - $ref: "#/components/parameters/ResourceID"
        - $ref: "#/components/parameters/ResourceType"
        - $ref: "#/components/parameters/SearchParameters"
        - $ref: "#/components/parameters/AllowIncompleteList"
      responses: *searchResponses
  /v1/charts/{id}:
    get:
      operationId: listChart
      summary: List a patient's records
      description: |
        Lists the records Patient/{id}/TYPE for every FHIR R4 resource type that can have a patient. The token must be
        allowed to read all of those keys. The listing is never empty, and is not a snapshot.
      parameters:
        - name: id
          in: path
          required: true
          description: The patient's ID, without a slash.
          schema: {type: string, minLength: 1}
          example: "1042"
      responses:
        "200":
          description: At least one record. Check the property complete.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Chart"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/watch/{key}:
    get:
      operationId: watchRecord
      summary: Wait for a change of a record
      description: Responds like a read once the record's version differs from that in If-None-Match, which it checks every 2 s.
      parameters:
        - name: key
          in: path
          required: true
          description: 1 to 512 bytes of UTF-8, percent-encoded.
          schema: {type: string, minLength: 1, maxLength: 512}
        - name: If-None-Match
          in: header
          description: The ETag of the value that the caller has whole, which may be that of a 404, but not that of a PATCH. Without it, the request does not wait.
          schema: {type: string, minLength: 1}
        - name: Prefer
          in: header
          description: wait=SECONDS sets the longest wait. It is 25 s by default, and at most 120 s.
          schema: {type: string}
          example: wait=60
        - name: Maskstore-Allow-Incomplete
          in: header
          description: If true, an incomplete list is returned with the status 200 instead of 409.
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: The new value, with the headers of a read.
          headers:
            ETag: {$ref: "#/components/headers/ETag"}
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        "304": {$ref: "#/components/responses/NotModified"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/WatchConflict"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/history/{key}:
    get:
      operationId: getHistory
      summary: List a record's versions, or return the value of one
      parameters:
        - name: key
          in: path
          required: true
          description: 1 to 512 bytes of UTF-8, percent-encoded.
          schema: {type: string, minLength: 1, maxLength: 512}
        - name: before
          in: query
          description: Lists only the versions below this one. Pass the next of a response to continue it.
          schema: {type: string}
        - name: limit
          in: query
          schema: {type: integer, minimum: 1, maximum: 1000, default: 100}
        - name: version
          in: query
          description: Responds like a read of this version. It excludes the other parameters.
          schema: {type: string}
      responses:
        "200":
          description: The versions, the newest first; or the value of the requested one.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/History"}
            application/octet-stream:
              schema: {type: string, format: binary}
        "403": {$ref: "#/components/responses/Forbidden"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/last-known/{key}:
    get:
      operationId: getLastKnown
      summary: Return a value that may be stale, during an outage
      description: Needs the permission last-known. An absent or deleted record gives 503, never 404.
      parameters:
        - name: key
          in: path
          required: true
          description: 1 to 512 bytes of UTF-8, percent-encoded.
          schema: {type: string, minLength: 1, maxLength: 512}
        - $ref: "#/components/parameters/AllowIncompleteList"
      responses:
        "200":
          description: A value that the record has once had. It has no ETag.
          headers:
            Maskstore-Freshness:
              schema: {type: string, enum: [current, may-be-stale]}
            Maskstore-Written-At:
              description: When the value was written, on the writer's clock. It is absent if that is unknown.
              schema: {type: string, format: date-time}
            Maskstore-Confirming-Servers:
              description: The number of servers that have no later value.
              schema: {type: integer}
            Maskstore-Disputing-Servers:
              description: The number of servers that claim a later value.
              schema: {type: integer}
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/IncompleteList"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/changes:
    get:
      operationId: getChanges
      summary: List the keys of the records that have changed after a cursor
      description: Each changed record that the token may read appears at least once. The request does not wait for changes.
      parameters:
        - name: cursor
          in: query
          description: That of the previous response. Without it, the response has no keys, and a cursor for the present.
          schema: {type: string, minLength: 1}
        - name: patient
          in: query
          description: Selects only the FHIR lists of these charts.
          style: form
          explode: true
          schema: {type: array, maxItems: 1000, items: {type: string}}
      responses:
        "200":
          description: One page of the feed.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Changes"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/openapi.yaml:
    get:
      operationId: getOpenAPIDocument
      summary: Return this document
      responses:
        "200":
          description: This document.
          content:
            application/yaml: {}
        default: {$ref: "#/components/responses/Problem"}
components:
  securitySchemes:
    bearerToken:
      type: http
      scheme: bearer
      description: A token from `maskstore token add`. Its scope names the keys that it may read or write.
  parameters:
    ResourceType:
      name: type
      in: path
      required: true
      schema: {type: string}
      example: MedicationRequest
    ResourceID:
      name: id
      in: path
      required: true
      description: A patient's ID, or an ID that the FHIR API has returned.
      schema: {type: string}
    SearchParameters:
      name: parameters
      in: query
      description: _count, _include and the search parameters that the CapabilityStatement lists. Any other is an error.
      style: form
      explode: true
      schema: {type: object, additionalProperties: {type: string}}
      example: {status: active}
    AllowIncompleteList:
      name: Maskstore-Allow-Incomplete
      in: header
      description: If true, an incomplete list is served. A search result then has no total, and ends with an OperationOutcome.
      schema: {type: boolean, default: false}
    Correction:
      name: Maskstore-Correction
      in: header
      description: Must be true if the write changes the name, birthDate, gender or identifier of a chart's Patient.
      schema: {type: boolean, default: false}
    Actor:
      name: Maskstore-Actor
      in: header
      description: The person for whom the program writes. The history shows it after the token's name.
      schema: {type: string, maxLength: 120}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      required: true
      description: |
        A text that is unique to this edit, such as a UUID. Of the requests with the same text, key, method, conditions
        and body, at most one takes effect, and the others get its result. Maskstore-Request-Id is another name for this header.
      schema: {type: string, minLength: 1}
  headers:
    ETag:
      description: The record's version, in double quotes.
      schema: {type: string}
  responses:
    Written:
      description: A write quorum has stored the write durably. The ETag is "replaced" if a later write has already replaced it.
      headers:
        ETag: {$ref: "#/components/headers/ETag"}
    NotFound:
      description: The vote says that the record is absent or deleted. After a read, the ETag names this absence for If-Match.
      headers:
        ETag: {schema: {type: string}}
      content: &problem
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Forbidden:
      description: The key is outside the token's scope. A write had no effect.
      content: *problem
    NotModified:
      description: The record matches If-None-Match.
      headers:
        ETag: {$ref: "#/components/headers/ETag"}
    IncompleteList:
      description: The record is a list that lacks resources which an import could not store.
      content: *problem
    WatchConflict:
      description: The record is an incomplete list, or its version is below that in If-None-Match (version_lost).
      content: *problem
    PatchConflict:
      description: A test fails, a path is missing, or the value is not JSON. The patch had no effect, and never will.
      content: *problem
    PreconditionFailed:
      description: A condition is false. A write had no effect, and never will.
      content: *problem
    RequestIDRequired:
      description: The write has no Idempotency-Key, and had no effect.
      content: *problem
    Unavailable:
      description: No decision. A write had no effect. It is safe to retry.
      content: *problem
    OutcomeUnknown:
      description: The write was not acknowledged, but it may take effect, now or later. Repeat it with the same Idempotency-Key.
      content: *problem
    Problem:
      description: Any other error.
      content: *problem
    Resource:
      description: The resource as it is stored.
      headers:
        ETag:
          description: W/"VERSION", with the resource's meta.versionId.
          schema: {type: string}
        Location:
          description: The resource's URL, after a write.
          schema: {type: string}
      content: *resource
    OperationOutcome:
      description: An error of the FHIR API. After a status below 500, the request has changed nothing.
      content:
        application/fhir+json:
          schema: {$ref: "#/components/schemas/OperationOutcome"}
  schemas:
    Resource:
      type: object
      description: A resource of FHIR R4.
      required: [resourceType]
      properties:
        resourceType: {type: string}
      additionalProperties: true
    OperationOutcome:
      type: object
      required: [resourceType, issue]
      properties:
        resourceType: {type: string, enum: [OperationOutcome]}
        issue:
          type: array
          items:
            type: object
            required: [severity, code, details]
            properties:
              severity: {type: string}
              code: {type: string, description: A code of R4's IssueType.}
              diagnostics: {type: string, description: For people. Its wording may change.}
              details:
                type: object
                properties:
                  coding:
                    type: array
                    items:
                      type: object
                      properties:
                        system: {type: string, enum: ["urn:maskstore:error"]}
                        code: {$ref: "#/components/schemas/Code"}
    Code:
      type: string
      enum:
        - invalid_request
        - invalid_key
        - invalid_patch
        - empty_value
        - unknown_route
        - connection_closed
        - unauthorized
        - forbidden
        - not_found
        - method_not_allowed
        - request_timeout
        - incomplete_list
        - patch_conflict
        - version_lost
        - version_not_kept
        - erased
        - chart_closed
        - person_change
        - no_archive
        - invalid_cursor
        - cursor_expired
        - precondition_failed
        - value_too_large
        - unsupported_encoding
        - unsupported_media_type
        - request_id_required
        - internal_error
        - conditional_write_unsupported
        - unavailable
        - overloaded
        - audit_log_unavailable
        - outcome_unknown
        - not_supported
        - unknown_patient
        - not_acceptable
        - not_in_chart
        - invalid_list
        - multiple_matches
        - repeated_create
        - invalid_resource
        - version_required
    Problem:
      type: object
      required: [status, code, title]
      properties:
        status: {type: integer}
        code: {$ref: "#/components/schemas/Code"}
        title: {type: string}
        detail: {type: string, description: For people. Its wording may change.}
    Chart:
      type: object
      required: [complete, records]
      properties:
        complete: {type: boolean, description: False if some keys could not be read. Those are in gaps.}
        records:
          type: array
          minItems: 1
          items:
            type: object
            required: [key, version, writer, size]
            properties:
              key: {type: string}
              version: {type: string, description: The ETag without its quotes.}
              writer: {type: string}
              size: {type: integer, description: The length of the value in bytes.}
              incomplete: {type: boolean, description: True if the list may lack resources.}
        gaps:
          type: array
          items: {$ref: "#/components/schemas/BatchResult"}
    Changes:
      type: object
      required: [complete, keys, cursor, more]
      properties:
        complete: {type: boolean, description: "False if changes may be missing. Read all your records again, and continue."}
        keys: {type: array, items: {type: string}, description: The records that may have changed.}
        cursor: {type: string, description: Selects the following changes.}
        more: {type: boolean, description: True if the next request should follow at once.}
        complete_until:
          type: string
          format: date-time
          description: The feed has returned every earlier write outside its gaps. It is absent while a changed record is unreadable.
        gaps:
          type: array
          description: The periods in which changes may be missing.
          items:
            type: object
            required: [from, to]
            properties:
              from: {type: string, format: date-time}
              to: {type: string, format: date-time}
    History:
      type: object
      required: [complete, versions]
      properties:
        complete: {type: boolean, description: "False if there is a gap, or a version is missing between two others."}
        since: {type: string, format: date-time, description: When the archives' knowledge begins.}
        next: {type: string, description: The before of the request for the older versions.}
        gaps:
          type: array
          description: The periods in which writes may be missing.
          items:
            type: object
            required: [from, to]
            properties:
              from: {type: string, format: date-time}
              to: {type: string, format: date-time}
        versions:
          type: array
          items:
            type: object
            required: [version, effect, writer_verified, content, size]
            properties:
              version: {type: string}
              time: {type: string, format: date-time}
              effect: {type: string, enum: [applied, replaced, uncertain]}
              writer: {type: string, description: The ID of the certificate that sent the version.}
              writer_verified: {type: boolean}
              authors:
                type: array
                items:
                  type: object
                  required: [client]
                  properties:
                    client: {type: string}
                    actor: {type: string}
              authors_omitted: {type: boolean}
              content: {type: string, enum: [value, deletion, missing, erased, withheld, undecryptable]}
              size: {type: integer}
              base_missing: {type: boolean, description: True if the archives lack the version that this one replaced.}
    BatchResult:
      type: object
      required: [key, status]
      properties:
        key: {type: string}
        status: {type: integer, description: The status that a GET of this key would have.}
        value: {type: string, format: byte, description: Base64. Present if status is 200.}
        version: {type: string, description: "The ETag without its quotes, also for status 404."}
        writer: {type: string}
        incomplete: {type: boolean, description: "True for an incomplete list, which only a request with Maskstore-Allow-Incomplete gets."}
        code: {$ref: "#/components/schemas/Code"}
        detail: {type: string}
