package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file imitates the restrictions of packaging/systemd/maskstore@.service without root and without systemd.

// With sandboxedBinaryVariable set, the test binary restricts itself and executes that binary with its own arguments.
const sandboxedBinaryVariable = "MASKSTORE_TEST_SANDBOXED_BINARY"

// imitatedSettings are the unit's lines that the sandbox follows.
var imitatedSettings = []string{
	"MemoryDenyWriteExecute=yes", "NoNewPrivileges=yes", "ProtectSystem=strict",
	"RestrictAddressFamilies=AF_INET AF_INET6 AF_NETLINK AF_UNIX",
	"SystemCallErrorNumber=EPERM", "SystemCallFilter=@system-service", "SystemCallFilter=~@privileged",
}

// deniedSystemCalls are those that SystemCallFilter denies in systemd 252, and that every architecture has.
var deniedSystemCalls = []uint32{
	unix.SYS_ACCT, unix.SYS_ADJTIMEX, unix.SYS_BPF, unix.SYS_CAPSET, unix.SYS_CHROOT, unix.SYS_CLOCK_ADJTIME, unix.SYS_CLOCK_SETTIME,
	unix.SYS_DELETE_MODULE, unix.SYS_FANOTIFY_INIT, unix.SYS_FANOTIFY_MARK, unix.SYS_FCHOWN, unix.SYS_FCHOWNAT, unix.SYS_FINIT_MODULE,
	unix.SYS_FSCONFIG, unix.SYS_FSMOUNT, unix.SYS_FSOPEN, unix.SYS_FSPICK, unix.SYS_FUTEX_REQUEUE, unix.SYS_FUTEX_WAIT, unix.SYS_FUTEX_WAKE,
	unix.SYS_INIT_MODULE, unix.SYS_KEXEC_LOAD, unix.SYS_LANDLOCK_ADD_RULE, unix.SYS_LANDLOCK_CREATE_RULESET, unix.SYS_LANDLOCK_RESTRICT_SELF,
	unix.SYS_LOOKUP_DCOOKIE, unix.SYS_MAP_SHADOW_STACK, unix.SYS_MINCORE, unix.SYS_MOUNT, unix.SYS_MOUNT_SETATTR, unix.SYS_MOVE_MOUNT,
	unix.SYS_OPEN_BY_HANDLE_AT, unix.SYS_OPEN_TREE, unix.SYS_PERF_EVENT_OPEN, unix.SYS_PIDFD_GETFD, unix.SYS_PIVOT_ROOT, unix.SYS_PKEY_ALLOC,
	unix.SYS_PKEY_FREE, unix.SYS_PKEY_MPROTECT, unix.SYS_PROCESS_MRELEASE, unix.SYS_PTRACE, unix.SYS_QUOTACTL, unix.SYS_QUOTACTL_FD,
	unix.SYS_REBOOT, unix.SYS_SECCOMP, unix.SYS_SETDOMAINNAME, unix.SYS_SETFSUID, unix.SYS_SETGROUPS, unix.SYS_SETHOSTNAME, unix.SYS_SETRESUID,
	unix.SYS_SETREUID, unix.SYS_SETTIMEOFDAY, unix.SYS_SETUID, unix.SYS_SWAPOFF, unix.SYS_SWAPON, unix.SYS_SYSLOG, unix.SYS_UMOUNT2,
	unix.SYS_VHANGUP,
}

func init() {
	binaryPath := os.Getenv(sandboxedBinaryVariable)
	if binaryPath == "" {
		return
	}
	runtime.LockOSThread() // The restrictions apply to the thread that calls Exec.
	unix.Umask(0o077)
	configDirectory := filepath.Dir(os.Args[slices.Index(os.Args, "--config")+1])
	err := errors.Join(unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), restrictWrites(configDirectory), installSystemCallFilter())
	if err == nil {
		err = unix.Exec(binaryPath, os.Args, os.Environ())
	}
	panic(err)
}

// restrictWrites makes all but directory read-only, if the kernel has Landlock.
func restrictWrites(directory string) error {
	const writeAccess = unix.LANDLOCK_ACCESS_FS_WRITE_FILE | unix.LANDLOCK_ACCESS_FS_REMOVE_DIR | unix.LANDLOCK_ACCESS_FS_REMOVE_FILE |
		unix.LANDLOCK_ACCESS_FS_MAKE_DIR | unix.LANDLOCK_ACCESS_FS_MAKE_REG | unix.LANDLOCK_ACCESS_FS_MAKE_SOCK |
		unix.LANDLOCK_ACCESS_FS_MAKE_SYM | unix.LANDLOCK_ACCESS_FS_REFER
	attributes := unix.LandlockRulesetAttr{Handled_access_fs: writeAccess}
	ruleset, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&attributes)), unsafe.Sizeof(attributes), 0)
	if errno != 0 {
		fmt.Fprintln(os.Stderr, "the sandbox leaves the file system writable, because landlock_create_ruleset returned:", errno)
		return nil
	}
	descriptor, err := unix.Open(directory, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	rule := unix.LandlockPathBeneathAttr{Allowed_access: writeAccess, Parent_fd: int32(descriptor)}
	if _, _, errno = unix.Syscall6(unix.SYS_LANDLOCK_ADD_RULE, ruleset, unix.LANDLOCK_RULE_PATH_BENEATH, uintptr(unsafe.Pointer(&rule)), 0, 0, 0); errno == 0 {
		_, _, errno = unix.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, ruleset, 0, 0)
	}
	if errno != 0 {
		return fmt.Errorf("restrict writes to %s: %w", directory, errno)
	}
	return nil
}

func installSystemCallFilter() error {
	const numberOffset, firstArgumentOffset, thirdArgumentOffset = 0, 16, 32 // in seccomp_data, with little-endian words
	loadWord := func(offset uint32) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}
	}
	skipUnlessEqual := func(value uint32, count uint8) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: value, Jf: count}
	}
	allow := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW}
	deny := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)}
	filter := []unix.SockFilter{loadWord(numberOffset)}
	for _, number := range deniedSystemCalls {
		filter = append(filter, skipUnlessEqual(number, 1), deny)
	}
	// The dynamic loader maps executable pages, but none that is writable too.
	const writeAndExecute = unix.PROT_WRITE | unix.PROT_EXEC
	for number, denied := range map[uint32]uint32{unix.SYS_MMAP: writeAndExecute, unix.SYS_MPROTECT: unix.PROT_EXEC} {
		selectBits := unix.SockFilter{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: denied}
		filter = append(filter, skipUnlessEqual(number, 5), loadWord(thirdArgumentOffset), selectBits, skipUnlessEqual(denied, 1), deny, allow)
	}
	families := []uint32{unix.AF_INET, unix.AF_INET6, unix.AF_NETLINK, unix.AF_UNIX}
	filter = append(filter, skipUnlessEqual(unix.SYS_SOCKET, uint8(2*len(families)+2)), loadWord(firstArgumentOffset))
	for _, family := range families {
		filter = append(filter, skipUnlessEqual(family, 1), allow)
	}
	filter = append(filter, deny, allow)
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return fmt.Errorf("install the system call filter: %w", errno)
	}
	if err := unix.Fchown(-1, 0, 0); !errors.Is(err, unix.EPERM) {
		return fmt.Errorf("fchown returns %w under the filter, expected EPERM", err)
	}
	return nil
}
