package config

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// copyACL gives file the access control list of path, if that has one.
func copyACL(path string, file *os.File) (hasACL bool, err error) {
	const attribute, maxAttributeSize = "system.posix_acl_access", 64 << 10
	value := make([]byte, maxAttributeSize)
	size, err := unix.Getxattr(path, attribute, value)
	if errors.Is(err, unix.ENODATA) {
		// file may have inherited its directory's default ACL.
		if err = unix.Removexattr(file.Name(), attribute); err == nil {
			return false, nil
		}
	}
	if errors.Is(err, unix.ENODATA) || errors.Is(err, errors.ErrUnsupported) {
		return false, nil
	}
	if err == nil {
		err = unix.Setxattr(file.Name(), attribute, value[:size], 0)
	}
	return true, os.NewSyscallError("copy "+attribute, err)
}
