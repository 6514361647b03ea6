package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clinical/fhirapi"
	"pickett.example/maskstore/internal/gateway/limits"
)

const peanutAllergy = `{"resourceType":"AllergyIntolerance","patient":{"reference":"Patient/7"},"code":{"coding":[{"code":"peanut"}]}}`

func formatBundle(resources ...string) string {
	return `{"resourceType":"Bundle","entry":[{"resource":` + strings.Join(resources, `},{"resource":`) + `}]}`
}

// newFHIRFixture returns a fixture whose only record is the Patient of chart 7.
func newFHIRFixture(t *testing.T) *fixture {
	f := newFixture(t)
	_, err := f.store.Put(t.Context(), "Patient/7/Patient", []byte(formatBundle(`{"resourceType":"Patient","id":"7"}`)))
	requireNoError(t, err)
	return f
}

// sendFHIR sends no request ID unless headers have one.
func (f *fixture) sendFHIR(method, path, body string, headers ...string) *httptest.ResponseRecorder {
	headers = slices.Concat(headers, []string{"Content-Type", fhirapi.MediaType, idempotencyKeyHeader, ""})
	return f.send(method, fhirPrefix+path, strings.NewReader(body), headers...)
}

func requireFHIRBody(t *testing.T, response *httptest.ResponseRecorder, expectedStatus int, expectedTexts ...string) {
	t.Helper()
	body := response.Body.String()
	isFHIR := json.Valid(response.Body.Bytes()) && strings.HasPrefix(response.Header().Get("Content-Type"), fhirapi.MediaType)
	lacksText := slices.ContainsFunc(expectedTexts, func(text string) bool { return !strings.Contains(body, text) })
	if response.Code != expectedStatus || !isFHIR || lacksText {
		t.Fatalf("status %d, body %.2000s; expected %d and %q", response.Code, body, expectedStatus, expectedTexts)
	}
}

func requireOutcome(t *testing.T, response *httptest.ResponseRecorder, expectedStatus int, expectedCode string) {
	t.Helper()
	requireFHIRBody(t, response, expectedStatus, `"resourceType":"OperationOutcome"`, `"code":"`+expectedCode+`"`)
	if !bytes.Contains(openAPIDocument, []byte("- "+expectedCode+"\n")) {
		t.Errorf("openapi.yaml does not list the code %s", expectedCode)
	}
}

func TestFHIRCreateReadAndUpdate(t *testing.T) {
	f := newFHIRFixture(t)
	created := f.sendFHIR(http.MethodPost, "AllergyIntolerance", peanutAllergy, "X-Forwarded-Proto", "https")
	requireFHIRBody(t, created, http.StatusCreated, "peanut")
	path := strings.TrimPrefix(created.Header().Get("Location"), "https://example.com/fhir/")
	read := f.sendFHIR(http.MethodGet, path, "")
	requireFHIRBody(t, read, http.StatusOK, created.Body.String())

	ifMatch := []string{"If-Match", read.Header().Get("ETag")}
	updated := f.sendFHIR(http.MethodPut, path, strings.Replace(read.Body.String(), "peanut", "walnut", 1), ifMatch...)
	requireFHIRBody(t, updated, http.StatusOK, "walnut")
	repeated := f.sendFHIR(http.MethodPut, path, strings.Replace(read.Body.String(), "peanut", "walnut", 1), ifMatch...)
	requireFHIRBody(t, repeated, http.StatusOK, updated.Body.String())
	requireOutcome(t, f.sendFHIR(http.MethodPut, path, read.Body.String(), ifMatch...), 412, "precondition_failed")

	var outcomes []string
	for _, entry := range f.readAuditLog() {
		fields := strings.Split(entry, ",")
		outcomes = append(outcomes, fields[1]+" "+fields[4])
	}
	expected := []string{
		"exists ok", "patch started", "patch ok", "get ok", "patch started", "patch ok",
		"patch started", "patch not_modified", "patch started", "patch precondition_failed",
	}
	if !slices.Equal(outcomes, expected) {
		t.Errorf("the audit log has %q, expected %q", outcomes, expected)
	}
}

func TestConcurrentFHIRCreates(t *testing.T) {
	for expectedTotal, headerFormats := range map[string][][2]string{
		`"total":1,`: {{"If-None-Exist", "code=peanut"}, {idempotencyKeyHeader, "1"}, {idempotencyKeyHeader, ""}},
		`"total":8,`: {{idempotencyKeyHeader, "INDEX"}},
	} {
		for _, headerFormat := range headerFormats {
			f := newFHIRFixture(t)
			var group sync.WaitGroup
			for index := range 8 {
				header := []string{headerFormat[0], strings.ReplaceAll(headerFormat[1], "INDEX", fmt.Sprint(index))}
				group.Go(func() {
					if response := f.sendFHIR(http.MethodPost, "AllergyIntolerance", peanutAllergy, header...); response.Code > 201 {
						t.Errorf("a create with %q got %s", header, response.Body)
					}
				})
			}
			group.Wait()
			requireFHIRBody(t, f.sendFHIR(http.MethodGet, "AllergyIntolerance?patient=7", ""), http.StatusOK, expectedTotal)
		}
	}
}

// 0.6 user-12
func TestFHIRCreateIsRepeatedOnlyByItsOwnToken(t *testing.T) {
	f := newFHIRFixture(t)
	created := f.sendFHIR(http.MethodPost, "AllergyIntolerance", peanutAllergy)
	requireFHIRBody(t, f.sendFHIR(http.MethodPost, "AllergyIntolerance", peanutAllergy), http.StatusCreated, created.Body.String())
	path := strings.TrimPrefix(created.Header().Get("Location"), "http://example.com/fhir/")
	requireFHIRBody(t, f.sendFHIR(http.MethodPut, path, strings.Replace(created.Body.String(), "peanut", "walnut", 1)), http.StatusOK)
	requireOutcome(t, f.sendFHIR(http.MethodPost, "AllergyIntolerance", peanutAllergy), 409, "repeated_create")
	requireFHIRBody(t, f.sendFHIR(http.MethodPost, "AllergyIntolerance", peanutAllergy, "Authorization", "Bearer "+otherToken), 201)
	requireFHIRBody(t, f.sendFHIR(http.MethodGet, "AllergyIntolerance?patient=7", ""), http.StatusOK, `"total":2,`)
}

func TestFHIRFailureIsNeverAnEmptyResult(t *testing.T) {
	const search = "AllergyIntolerance?patient=7"
	f := newFHIRFixture(t)
	requireFHIRBody(t, f.sendFHIR(http.MethodGet, search, ""), http.StatusOK, `"total":0`)
	for _, c := range []struct {
		key     string
		err     error
		problem problem
	}{
		{allergies7, maskstore.ErrUnavailable, problemUnavailable},
		{allergies7, maskstore.ErrUndecryptable, problemInternal},
		{allergies7, maskstore.ErrIncomplete, problemIncompleteList},
		{"Patient/7/Patient", maskstore.ErrUnavailable, problemUnavailable},
		{"Patient/7/Patient", maskstore.ErrNotFound, problemUnknownPatient},
	} {
		f.store.intercept = func(_ context.Context, key string) error {
			if key == c.key {
				return c.err
			}
			return nil
		}
		requireOutcome(t, f.sendFHIR(http.MethodGet, search, ""), c.problem.Status, c.problem.Code)
		requireOutcome(t, f.sendFHIR(http.MethodPost, "AllergyIntolerance", peanutAllergy), c.problem.Status, c.problem.Code)
	}
	f.store.intercept = nil
	for _, value := range []string{"", "[]", formatBundle(`{"code":{"text":"peanut"}}`)} {
		f.putRecord(allergies7, value)
		requireOutcome(t, f.sendFHIR(http.MethodGet, search, ""), 409, "invalid_list")
	}
	f.putRecord(allergies7, `{"resourceType":"Bundle"}`)
	f.putRecord("Patient/7/Patient", `{"resourceType":"Bundle","entry":[ ]}`)
	requireOutcome(t, f.sendFHIR(http.MethodGet, search, ""), 404, "unknown_patient")
	f.store.intercept = func(_ context.Context, key string) error {
		if key == "Patient/7/Patient" { // the source has exported only a redacted Patient
			return maskstore.ErrIncomplete
		}
		return nil
	}
	requireOutcome(t, f.sendFHIR(http.MethodGet, search, ""), 409, "incomplete_list")
	f.store.intercept = nil
	f.replaceAuditSync(func() error { return errors.New("the disk has failed") })
	requireOutcome(t, f.sendFHIR(http.MethodGet, search, ""), 503, "audit_log_unavailable")
}

func TestFHIRSearchBesideAFirstImportIsNotEmpty(t *testing.T) {
	f := newFHIRFixture(t)
	f.store.intercept = func(ctx context.Context, key string) (err error) {
		if key == "Patient/7/Patient" { // The import has run since the search found no list.
			_, err = f.store.Put(ctx, allergies7, []byte(formatBundle(peanutAllergy)))
		}
		return err
	}
	requireFHIRBody(t, f.sendFHIR(http.MethodGet, "AllergyIntolerance?patient=7", ""), http.StatusOK, "peanut")
}

func TestFHIRSearchBesideAnUndoIsNotEmpty(t *testing.T) {
	f := newFHIRFixture(t)
	patientReadCount := 0
	f.store.intercept = func(ctx context.Context, key string) (err error) {
		if key == "Patient/7/Patient" {
			patientReadCount++
		} else if patientReadCount == 1 { // An import preceded the read of the Patient, and its undo has followed.
			f.store.intercept = nil
			_, err = f.store.Put(ctx, "Patient/7/Patient", []byte(`{"resourceType":"Bundle"}`))
			requireNoError(t, err)
			_, err = f.store.Put(ctx, allergies7, []byte(`{"resourceType":"Bundle"}`))
		}
		return err
	}
	requireOutcome(t, f.sendFHIR(http.MethodGet, "AllergyIntolerance?patient=7", ""), 404, "unknown_patient")
}

func TestFHIRRefusalsAreOutcomesAndReachNoRecord(t *testing.T) {
	f := newFHIRFixture(t)
	f.store.intercept = func(_ context.Context, key string) error { return fmt.Errorf("the request has reached %s", key) }
	create := func(body string, headers ...string) *httptest.ResponseRecorder {
		return f.sendFHIR(http.MethodPost, "AllergyIntolerance", body, headers...)
	}
	requireOutcome(t, create(peanutAllergy, "Authorization", "Bearer wrong"), 401, "unauthorized")
	requireOutcome(t, create(peanutAllergy, "Accept", "application/fhir+xml"), 406, "not_acceptable")
	requireOutcome(t, create(peanutAllergy, "Content-Type", "application/fhir+xml"), 415, "unsupported_media_type")
	requireOutcome(t, create(peanutAllergy, "Content-Encoding", "gzip"), 415, "unsupported_encoding")
	requireOutcome(t, create(peanutAllergy+strings.Repeat(" ", fhirapi.MaxResourceBytes)), 413, "value_too_large")
	requireOutcome(t, create(peanutAllergy[1:]), 400, "invalid_request")
	requireOutcome(t, create(`{"resourceType":"AllergyIntolerance"}`), 422, "invalid_resource")
	requireOutcome(t, f.sendFHIR(http.MethodGet, "Patient/7/_history", ""), 400, "not_supported")
	requireOutcome(t, f.sendFHIR(http.MethodDelete, "Patient/7", ""), 405, "method_not_allowed")
	requireOutcome(t, f.send(http.MethodPost, "/fhir", nil), 400, "unknown_route")
	requireFHIRBody(t, f.sendFHIR(http.MethodGet, "metadata", ""), http.StatusOK, `"url":"http://example.com/fhir"`)
}

func TestFHIRReservesMemoryForParsingALargeList(t *testing.T) { synctest.Test(t, checkParsingMemory) }

func checkParsingMemory(t *testing.T) {
	f := newFHIRFixture(t)
	f.putRecord(allergies7, formatBundle(slices.Repeat([]string{peanutAllergy}, 2000)...))
	for _, request := range [][2]string{{http.MethodGet, "AllergyIntolerance?patient=7"}, {http.MethodPost, "AllergyIntolerance"}} {
		reservation := f.exhaustMemory(limits.LargeWrite)
		responses := make(chan *httptest.ResponseRecorder, 1)
		go func() { responses <- f.sendFHIR(request[0], request[1], peanutAllergy) }()
		synctest.Wait()
		if len(responses) > 0 {
			t.Errorf("%s did not wait for memory", request)
		}
		reservation.Release()
		if response := <-responses; response.Code > http.StatusCreated {
			t.Errorf("%s got %s", request, response.Body)
		}
	}
}

func TestRecordsRefuseASingleFHIRResource(t *testing.T) {
	f := newFixture(t)
	put := func(value, contentType string) *httptest.ResponseRecorder {
		return f.send(http.MethodPut, recordsPrefix+"key", strings.NewReader(value), "Content-Type", contentType)
	}
	requireProblem(t, put(peanutAllergy, fhirapi.MediaType+"; charset=utf-8"), 415, "unsupported_media_type")
	for _, response := range []*httptest.ResponseRecorder{
		put(formatBundle(peanutAllergy), fhirapi.MediaType), put(peanutAllergy, "application/json"),
	} {
		if response.Code != http.StatusNoContent {
			t.Errorf("the status is %d, expected 204: %s", response.Code, response.Body)
		}
	}
}

// 0.6 fhir-11, 0.6 user-12
func TestLateFHIRCopyDoesNotUndoTheReturnOfAnEarlierList(t *testing.T) {
	for _, firstID := range []string{"", "1"} {
		f := newFHIRFixture(t)
		created := f.sendFHIR(http.MethodPost, "AllergyIntolerance", peanutAllergy)
		earlierList := string(f.store.records[allergies7].Value)
		path := strings.TrimPrefix(created.Header().Get("Location"), "http://example.com/fhir/")
		update := func(requestID string) *httptest.ResponseRecorder {
			return f.sendFHIR(http.MethodPut, path, strings.Replace(created.Body.String(), "peanut", "walnut", 1), idempotencyKeyHeader, requestID)
		}
		requireFHIRBody(t, update(firstID), http.StatusOK, "walnut")
		f.putRecord(allergies7, earlierList)
		requireOutcome(t, update(firstID), 412, "precondition_failed")
		requireFHIRBody(t, update("2"), http.StatusOK, "walnut")

		f.putRecord(allergies7, `{"resourceType":"Bundle"}`)
		requireOutcome(t, f.sendFHIR(http.MethodPost, "AllergyIntolerance", peanutAllergy), 409, "repeated_create")
	}
}
