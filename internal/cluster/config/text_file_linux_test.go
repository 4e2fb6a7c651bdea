package config

import (
	"errors"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestEditByAGroupMemberKeepsTheGroup(t *testing.T) {
	const editorID, ownerID, name = 65530, 65532, "tokens.toml"
	t.Chdir(t.TempDir())
	t.Setenv("TMPDIR", ".")
	if err := errors.Join(os.Chmod(".", 0o777), os.WriteFile(name, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if err := os.Chown(name, ownerID, ownerID); err != nil {
		t.Skipf("the test needs root: %v", err)
	}
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine, and its credentials with it.
		result <- errors.Join(unix.Setgroups([]int{ownerID}), unix.Setfsgid(editorID), unix.Setfsuid(editorID), ReplaceFile(name, []byte("edited"), 0o600))
	}()
	var status unix.Stat_t
	if err := errors.Join(<-result, unix.Stat(name, &status)); err != nil || status.Gid != ownerID {
		t.Errorf("gid=%d err=%v, expected gid=%d", status.Gid, err, ownerID)
	}
}
