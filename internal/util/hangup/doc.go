// Package hangup detects that the other end of a socket or a pipe is closed, without reading or writing.
package hangup
