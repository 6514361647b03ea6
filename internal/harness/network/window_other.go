//go:build !linux

package network

import "syscall"

func limitReceiveWindow(string, string, syscall.RawConn) error { return nil }
