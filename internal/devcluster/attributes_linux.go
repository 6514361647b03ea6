package devcluster

import "syscall"

// newProcessAttributes makes the kernel kill a child when its parent dies, even by SIGKILL.
// The separate process group leaves a terminal's SIGINT to the parent, which stops the children in order.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
