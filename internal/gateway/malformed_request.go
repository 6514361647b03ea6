package gateway

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
)

// Write replaces the plain text with which net/http refuses a request before the handler, and then closes the connection.
func (c *meteredConnection) Write(data []byte) (int, error) {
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
	_, err = fmt.Fprintf(c.Conn, "HTTP/1.1 %d %s\r\nContent-Type: application/problem+json\r\nCache-Control: no-store\r\n"+
		"X-Content-Type-Options: nosniff\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", refusal.Status, refusal.Title, len(body), body)
	return len(data), err
}
