package storage

import "golang.org/x/sys/windows"

// GetAvailableBytes implements FS.
func (d DirectoryFS) GetAvailableBytes() (int64, error) {
	path, err := windows.UTF16PtrFromString(string(d))
	var availableBytes uint64
	if err == nil {
		err = windows.GetDiskFreeSpaceEx(path, &availableBytes, nil, nil)
	}
	return int64(availableBytes), err
}
