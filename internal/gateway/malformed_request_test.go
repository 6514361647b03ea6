package gateway

import (
	"bufio"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
)

func TestMalformedRequestGetsAProblem(t *testing.T) {
	f, listener := newFixture(t), &pipeListener{t: t, connections: make(chan net.Conn)}
	value := strings.Repeat("HTTP/1.1 400 Bad Request\r\n\r\n", 10_000)
	f.putRecord("key", value)
	f.startServer(listener)
	for request, expectedStatus := range map[string]int{
		formatRequest("GET", recordsPrefix+"5%", 0, ""):                400,
		"GET / HTTP/1.1\r\n\r\n":                                       400,
		"PUT / HTTP/1.1\r\nHost: a\r\nExpect: other\r\n\r\n":           417,
		"PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: gzip\r\n\r\n": 501,
	} {
		reader := bufio.NewReader(listener.openConnection(formatRequest("GET", conditionalPath, 0, "") + request))
		readResponse := func() (http.Header, []byte) {
			response, err := http.ReadResponse(reader, nil)
			requireNoError(t, err)
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			requireNoError(t, err)
			return response.Header, body
		}
		if _, body := readResponse(); string(body) != value {
			t.Errorf("the valid request before %q got another value", request)
		}
		header, body := readResponse()
		var actual problem
		if json.Unmarshal(body, &actual) != nil || actual.Status != expectedStatus || header.Get("Content-Type") != "application/problem+json" || header.Get("Cache-Control") != "no-store" {
			t.Errorf("%q got %v and %q, expected an uncacheable problem with status %d", request, header, body, expectedStatus)
		}
	}
}

func TestMalformedHeadRequestGetsNoBody(t *testing.T) {
	listener := startPipeServer(t)
	connection := listener.openConnection(formatRequest("GET", recordsPrefix+"small", 0, ""))
	requireResponse(t, connection, http.StatusOK)
	_, err := io.WriteString(connection, formatRequest("HEAD", recordsPrefix+"5%", 0, ""))
	requireNoError(t, err)
	response, err := io.ReadAll(connection)
	requireNoError(t, err)
	if text := string(response); !strings.HasPrefix(text, "HTTP/1.1 400 ") || !strings.HasSuffix(text, "\r\n\r\n") {
		t.Errorf("the response is %q, expected status 400 without a body", text)
	}
}
