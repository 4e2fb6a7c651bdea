//go:build !failpoints

package failpoint

// IsEnabled reports whether the caller must violate the safety rule that the named failpoint marks.
func IsEnabled(string) bool { return false }

// Count records one execution of the named rare path.
func Count(string) {}
