package gateway

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
)

const headPrefix = http.MethodHead + " "

// methodDetector keeps the first bytes that a connection has received since it last sent any. Unless the caller
// pipelines its requests, they are the start of a request, whose method net/http does not report if it is malformed.
type methodDetector struct {
	mutex  sync.Mutex
	prefix [len(headPrefix)]byte
	length int
}

func (d *methodDetector) recordInput(data []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.length += copy(d.prefix[d.length:], data)
}

// recordOutput reports whether the output responds to a HEAD request.
func (d *methodDetector) recordOutput() (isHead bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isHead = string(d.prefix[:d.length]) == headPrefix
	d.length = 0
	return isHead
}

// Write replaces the plain text with which net/http refuses a request before the handler, and then closes the connection.
func (c *meteredConnection) Write(data []byte) (int, error) {
	isHead := c.method.recordOutput()
	if c.isHandled.Load() {
		return c.Conn.Write(data)
	}
	original, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(data)), nil)
	if err != nil {
		return c.Conn.Write(data)
	}
	defer original.Body.Close()
	refusal := newProblem(original.StatusCode, problemInvalidRequest.Code).withDetail(
		"the request is not valid HTTP (%s); write a percent sign in a key as %%25", original.Status)
	body, _ := json.Marshal(refusal) // It has only strings and a number.
	contentLength := len(body)
	if isHead {
		body = nil
	}
	_, err = fmt.Fprintf(c.Conn, "HTTP/1.1 %d %s\r\nContent-Type: application/problem+json\r\nCache-Control: no-store\r\n"+
		"X-Content-Type-Options: nosniff\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", refusal.Status, refusal.Title,
		contentLength, body)
	return len(data), err
}
