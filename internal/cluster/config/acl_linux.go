package config

import (
	"encoding/binary"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// copyACL gives file the access control list of path, if that has one, and returns its entries.
func copyACL(path string, file *os.File) ([]aclEntry, error) {
	const attribute, maxAttributeSize = "system.posix_acl_access", 64 << 10
	value := make([]byte, maxAttributeSize)
	size, err := unix.Getxattr(path, attribute, value)
	if errors.Is(err, unix.ENODATA) {
		// file may have inherited its directory's default ACL.
		if err = unix.Removexattr(file.Name(), attribute); err == nil {
			return nil, nil
		}
	}
	if errors.Is(err, unix.ENODATA) || errors.Is(err, errors.ErrUnsupported) {
		return nil, nil
	}
	if err == nil {
		err = unix.Setxattr(file.Name(), attribute, value[:size], 0)
	}
	if err != nil {
		return nil, os.NewSyscallError("copy "+attribute, err)
	}
	const versionSize = 4
	entries := make([]aclEntry, (size-versionSize)/binary.Size(aclEntry{}))
	_, err = binary.Decode(value[versionSize:size], binary.LittleEndian, entries)
	return entries, err
}
