package saturate

import (
	"os"

	"golang.org/x/sys/unix"
)

// evictPages drops the clean pages of file from offset on.
func evictPages(file *os.File, offset int64) {
	_ = unix.Fadvise(int(file.Fd()), offset, 0, unix.FADV_DONTNEED)
}
