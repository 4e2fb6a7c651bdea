package config

import (
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/google/renameio/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/escrowd/escrowd/internal/base/durable"
)

// ReadText returns a file that an operator may have saved, in UTF-8 without a byte order mark.
func ReadText(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if content, err = DecodeText(content); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return content, nil
}

// DecodeText converts content to UTF-8, from the encoding that its byte order mark names, and removes that mark.
func DecodeText(content []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	return text, err
}

// ReplaceFile replaces the file at path, or the target of a symbolic link, atomically and durably. An existing file keeps its
// permissions and its owner, or a node could not read what root has edited.
func ReplaceFile(path string, content []byte, mode os.FileMode) error {
	path = resolveLinks(path)
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(mode), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // It only removes the temporary file after an error.
	if previous := new(syscall.Stat_t); syscall.Stat(path, previous) == nil {
		acl, err := copyACL(path, file.File)
		if err := errors.Join(err, copyOwnership(previous, file.File, acl)); err != nil {
			return fmt.Errorf("%s is unchanged: %w", path, err)
		}
	}
	if _, err := file.Write(content); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return durable.SyncPath(filepath.Dir(path))
}

// copyOwnership fails if the owner or the group of previous cannot be kept, and would no longer be able to read file.
func copyOwnership(previous *syscall.Stat_t, file *os.File, acl []aclEntry) error {
	// Only root may give a file away, and only to a user of its namespace (EINVAL). A member of its group can keep that.
	err := file.Chown(int(previous.Uid), int(previous.Gid))
	if err != nil {
		err = file.Chown(-1, int(previous.Gid))
	}
	if err != nil && !errors.Is(err, os.ErrPermission) && !errors.Is(err, syscall.EINVAL) {
		return err
	}
	var current syscall.Stat_t
	if err := syscall.Stat(file.Name(), &current); err != nil || isReadableWithAnyOwner(previous, acl) {
		return err
	}
	isGroupReadable := previous.Mode&syscall.S_IRGRP != 0
	// With an ACL, the group's bits are only a mask, so they do not show that its members can read.
	if isGroupReadable && current.Gid != previous.Gid || current.Uid != previous.Uid && (!isGroupReadable || len(acl) > 0 || !hasGroupAccess(previous.Uid, previous.Gid)) {
		return fmt.Errorf("this user cannot keep its uid=%d and gid=%d, which its readers need with mode=%#o; run the command as root, or change the file's ownership",
			previous.Uid, previous.Gid, previous.Mode&0o777)
	}
	return nil
}

// aclEntry is an entry of an access control list, in the layout of Linux's extended attribute.
type aclEntry struct {
	Tag, Permissions uint16
	ID               uint32
}

// isReadableWithAnyOwner reports whether others may read a file, and no entry of acl could exclude its former owner or group.
func isReadableWithAnyOwner(file *syscall.Stat_t, acl []aclEntry) bool {
	const namedUserTag, readPermission = 0x02, 0o4
	return file.Mode&syscall.S_IROTH != 0 && !slices.ContainsFunc(acl, func(entry aclEntry) bool {
		return entry.Permissions&readPermission == 0 && (entry.Tag != namedUserTag || entry.ID == file.Uid)
	})
}

// hasGroupAccess reports whether userID is root or a member of groupID. An unlisted user, as in a container, counts
// as a member only of the group with its own id.
func hasGroupAccess(userID, groupID uint32) bool {
	account, err := user.LookupId(fmt.Sprint(userID))
	if userID == 0 || err != nil {
		return userID == 0 || userID == groupID
	}
	groupIDs, _ := account.GroupIds() // After an error, the edit is refused.
	return slices.Contains(groupIDs, fmt.Sprint(groupID))
}

// resolveLinks returns path itself if no file is there yet.
func resolveLinks(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	return path
}
