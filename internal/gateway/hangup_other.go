//go:build !linux

package gateway

import "syscall"

// hasPeerClosed is false without POLLRDHUP. The next read or write of connection reports the closure.
func hasPeerClosed(syscall.Conn) bool { return false }
