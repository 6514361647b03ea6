package gateway

import (
	"net/http"
	"strings"
	"testing"
)

// 0.6 reports-14
func TestFHIRIgnoresNoPrecondition(t *testing.T) {
	f := newFHIRFixture(t)
	created := f.sendFHIR(http.MethodPost, "AllergyIntolerance", peanutAllergy)
	path := strings.TrimPrefix(created.Header().Get("Location"), "http://example.com/fhir/")
	eTag := created.Header().Get("ETag")
	const date = "Thu, 01 Jan 2026 00:00:00 GMT"
	for _, header := range [][]string{{"If-None-Match", "*"}, {"If-Unmodified-Since", date}, {"If-None-Exist", "code=walnut"}} {
		edited := strings.Replace(created.Body.String(), "peanut", "walnut", 1)
		requireOutcome(t, f.sendFHIR(http.MethodPut, path, edited, header...), 400, "not_supported")
	}
	for _, header := range [][]string{{"If-None-Match", "*"}, {"If-Unmodified-Since", date}, {"If-Match", eTag}} {
		requireOutcome(t, f.sendFHIR(http.MethodPost, "AllergyIntolerance", peanutAllergy, header...), 400, "not_supported")
	}
	requireOutcome(t, f.sendFHIR(http.MethodGet, path, "", "If-Match", `W/"other"`), 400, "not_supported")
	requireFHIRBody(t, f.sendFHIR(http.MethodGet, path, "", "If-None-Match", eTag), http.StatusOK, "peanut")
}

// 0.6 reports-14
func TestFormatParameterOverridesAccept(t *testing.T) {
	f := newFHIRFixture(t)
	requireFHIRBody(t, f.sendFHIR(http.MethodGet, "Patient/7?_format=json", "", "Accept", "application/fhir+xml"), http.StatusOK)
	requireOutcome(t, f.sendFHIR(http.MethodGet, "Patient/7?_format=xml", ""), 400, "not_supported")
}

func TestFHIRLinksHaveTheSchemeOfTheFirstProxy(t *testing.T) {
	f := newFHIRFixture(t)
	for _, c := range []struct{ name, value, expected string }{
		{"X-Forwarded-Proto", "https, https", "https"},
		{"X-Forwarded-Proto", "HTTPS,http", "https"},
		{"X-Forwarded-Proto", "http", "http"},
		{"Forwarded", "proto=https", "https"},
		{"Forwarded", `for=192.0.2.1;Proto="https", for=192.0.2.2;proto=http`, "https"},
		{"Forwarded", "host=https;proto=http", "http"},
	} {
		requireFHIRBody(t, f.sendFHIR(http.MethodGet, "metadata", "", c.name, c.value), 200, `"url":"`+c.expected+`://example.com/fhir"`)
	}
}
