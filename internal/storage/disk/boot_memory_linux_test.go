package disk

import (
	"errors"
	"testing"
)

func TestBootMemoryIsLockedAndKeptPerKey(t *testing.T) {
	directory := t.TempDir()
	openMemory := func(key string) *BootMemory {
		memory, err := OpenBootMemory(directory, key, 100)
		if err != nil {
			t.Fatal(err)
		}
		return memory
	}
	first := openMemory("a")
	first.Bytes[99] = 7
	if _, err := OpenBootMemory(directory, "a", 100); !errors.Is(err, ErrLocked) {
		t.Errorf("err=%v, expected ErrLocked", err)
	}
	if err := first.Close(); err != nil {
		t.Fatal(err)
	}
	for key, expected := range map[string]byte{"a": 7, "b": 0} {
		memory := openMemory(key)
		if actual := memory.Bytes[99]; actual != expected {
			t.Errorf("key=%s has byte=%d, expected %d", key, actual, expected)
		}
		_ = memory.Close()
	}
}
