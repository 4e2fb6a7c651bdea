package disk

// FileTimes holds Unix times in nanoseconds. All are 0 if the file system stores no birth time.
type FileTimes struct {
	// Birth is when the inode was created. No tool can copy it, and only a snapshot of the volume keeps it.
	Birth int64
	// A copy can have its original's Modification, but Change is always set from the clock.
	Modification, Change int64
	// Generation stands in for an unknown Birth on ext4 and XFS, which draw it for each new inode. It is otherwise 0.
	Generation uint64
}

// GetFileTimes implements FS. A MemoryFS has no birth times, so its Clone is like a snapshot of a volume.
func (fs *MemoryFS) GetFileTimes(string) (FileTimes, error) { return FileTimes{}, nil }
