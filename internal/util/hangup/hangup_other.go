//go:build !linux

package hangup

import "syscall"

// HasPeerClosed is false without POLLRDHUP. The next read or write of connection reports the closure.
func HasPeerClosed(syscall.Conn) bool { return false }
