package config

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

const editorID, ownerID, editedName = 65530, 65532, "tokens.toml"

// editAsMemberOf replaces a new file with the given owner, mode and the group ownerID, as the user editorID in groups.
func editAsMemberOf(t *testing.T, groups []int, userID int, mode os.FileMode) error {
	t.Chdir(t.TempDir())
	t.Setenv("TMPDIR", ".")
	if err := errors.Join(os.Chmod(".", 0o777), os.WriteFile(editedName, nil, mode), os.Chmod(editedName, mode)); err != nil {
		t.Fatal(err)
	}
	if err := os.Chown(editedName, userID, ownerID); err != nil {
		t.Skipf("the test needs root: %v", err)
	}
	return replaceAsMemberOf(groups)
}

func replaceAsMemberOf(groups []int) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine, and its credentials with it.
		result <- errors.Join(unix.Setgroups(groups), unix.Setfsgid(editorID), unix.Setfsuid(editorID), ReplaceFile(editedName, []byte("edited"), 0o600))
	}()
	return <-result
}

func TestEditByAGroupMemberKeepsTheGroup(t *testing.T) {
	var status unix.Stat_t
	if err := errors.Join(editAsMemberOf(t, []int{ownerID}, ownerID, 0o660), unix.Stat(editedName, &status)); err != nil || status.Gid != ownerID {
		t.Errorf("gid=%d err=%v, expected gid=%d", status.Gid, err, ownerID)
	}
}

func TestEditIsRefusedIfAReaderWouldLoseAccess(t *testing.T) {
	for name, test := range map[string]struct {
		groups    []int
		userID    int
		mode      os.FileMode
		isRefused bool
	}{
		"private file of another user":  {[]int{ownerID}, ownerID, 0o600, true},
		"owner outside the group":       {nil, editorID, 0o640, true},
		"private file of the editor":    {nil, editorID, 0o600, false},
		"other owner outside the group": {[]int{ownerID}, ownerID - 1, 0o660, true},
		"public file":                   {nil, ownerID, 0o644, false},
	} {
		t.Run(name, func(t *testing.T) {
			err := editAsMemberOf(t, test.groups, test.userID, test.mode)
			if content, _ := os.ReadFile(editedName); (err != nil) != test.isRefused || (len(content) == 0) != test.isRefused {
				t.Errorf("got err=%v and content=%q, expected isRefused=%t", err, content, test.isRefused)
			}
		})
	}
}

func TestEditKeepsTheACL(t *testing.T) {
	const attribute = "system.posix_acl_access"
	// Version 2, and user::rw-,user:0:r--,group::---,mask::r--,other::---.
	expected := []byte("\x02\x00\x00\x00" + "\x01\x00\x06\x00\xff\xff\xff\xff" + "\x02\x00\x04\x00\x00\x00\x00\x00" +
		"\x04\x00\x00\x00\xff\xff\xff\xff" + "\x10\x00\x04\x00\xff\xff\xff\xff" + "\x20\x00\x00\x00\xff\xff\xff\xff")
	t.Chdir(t.TempDir())
	if err := errors.Join(os.WriteFile(editedName, nil, 0o600), unix.Setxattr(editedName, attribute, expected, 0)); err != nil {
		t.Skipf("the test needs a file system with ACLs: %v", err)
	}
	actual := make([]byte, len(expected))
	replaceErr := ReplaceFile(editedName, []byte("edited"), 0o600)
	if _, err := unix.Getxattr(editedName, attribute, actual); replaceErr != nil || !bytes.Equal(actual, expected) {
		t.Errorf("got acl=%x and err=%v, expected %x", actual, errors.Join(replaceErr, err), expected)
	}
	t.Run("file without one in a directory with a default", func(t *testing.T) {
		const path = "nested/" + editedName
		t.Setenv("TMPDIR", "nested")
		if err := errors.Join(os.Mkdir("nested", 0o700), os.WriteFile(path, nil, 0o600),
			unix.Setxattr("nested", "system.posix_acl_default", expected, 0), ReplaceFile(path, nil, 0o600)); err != nil {
			t.Fatal(err)
		}
		if _, err := unix.Getxattr(path, attribute, nil); !errors.Is(err, unix.ENODATA) {
			t.Errorf("got err=%v, expected no ACL", err)
		}
	})
	t.Run("owner that the group's entry excludes", func(t *testing.T) {
		t.Setenv("TMPDIR", ".")
		if err := errors.Join(os.Chmod(".", 0o777), os.Chown(editedName, ownerID, ownerID)); err != nil {
			t.Skipf("the test needs root: %v", err)
		}
		for _, mode := range []os.FileMode{0o640, 0o644} {
			if err := errors.Join(os.Chmod(editedName, mode), replaceAsMemberOf([]int{ownerID})); err == nil || !strings.Contains(err.Error(), "cannot keep its uid") {
				t.Errorf("mode=%#o: got err=%v, expected a refusal", mode, err)
			}
		}
	})
}

func TestPublicFileWithAnACLChangesItsOwnerUnlessAnEntryExcludesReaders(t *testing.T) {
	const ownerTag, userTag, owningGroupTag, groupTag, maskTag, otherTag = 0x01, 0x02, 0x04, 0x08, 0x10, 0x20
	for name, test := range map[string]struct {
		userID, excludedTag uint32
		isRefused           bool
	}{
		"every entry can read":  {editorID, 0, false},
		"excluded other user":   {ownerID + 1, userTag, false},
		"excluded former owner": {ownerID, userTag, true},
		"excluded owning group": {editorID, owningGroupTag, true},
		"excluded named group":  {editorID, groupTag, true},
		"mask without read":     {editorID, maskTag, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			t.Setenv("TMPDIR", ".")
			acl := binary.LittleEndian.AppendUint32(nil, 2)
			for _, tag := range []uint32{ownerTag, userTag, owningGroupTag, groupTag, maskTag, otherTag} {
				permissions := uint32(unix.R_OK | unix.W_OK)
				if tag == test.excludedTag {
					permissions = unix.W_OK
				}
				acl = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(acl, tag|permissions<<16), test.userID)
			}
			if err := errors.Join(os.Chmod(".", 0o777), os.WriteFile(editedName, nil, 0o600),
				unix.Setxattr(editedName, "system.posix_acl_access", acl, 0), os.Chown(editedName, ownerID, ownerID)); err != nil {
				t.Skipf("the test needs root, and a file system with ACLs: %v", err)
			}
			err := replaceAsMemberOf(nil)
			if content, _ := os.ReadFile(editedName); (err != nil) != test.isRefused || (len(content) == 0) != test.isRefused {
				t.Errorf("got err=%v and content=%q, expected isRefused=%t", err, content, test.isRefused)
			}
		})
	}
}
