package disk

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// VolumeID identifies the volume below a directory. A snapshot that is restored to a new volume has another one.
// The zero value means that it is unknown.
type VolumeID struct {
	// Scheme is an index of volumeSchemes, plus 1. One volume has ids of several schemes if its bus changes.
	Scheme, Digest uint64
}

// DiffersFrom reports whether the ids prove that there are two volumes.
func (id VolumeID) DiffersFrom(other VolumeID) bool {
	return id.Scheme == other.Scheme && id.Digest != other.Digest
}

// volumeSchemes lists the sysfs attributes that name a volume. Other serial numbers can name its attachment, and so change
// when a machine is stopped and started. The indexes are stored, so only append.
var volumeSchemes = []struct {
	attributePath string
	pattern       *regexp.Regexp
}{
	{"device/serial", regexp.MustCompile(`^vol[0-9a-f]{8,17}$`)},              // The id of an EBS volume.
	{"serial", regexp.MustCompile(`^[0-9a-f]{8}(-[0-9a-f]{4}){2}-[0-9a-f]$`)}, // The UUID of a Cinder volume, truncated by virtio.
	{"device/wwid", regexp.MustCompile(`^naa\.[0-9a-f]{16,32}$`)},             // The world wide name of a SCSI logical unit.
}

// hyperVWWIDPrefix is excluded, because Azure does not list these names among the persistent ones.
const hyperVWWIDPrefix = "naa.60022480"

// GetVolumeID returns the zero value unless fs is on a disk, or a partition of one, that has an id of volumeSchemes. It blocks.
func GetVolumeID(fs FS) VolumeID {
	if volume, hasID := fs.(interface{ GetVolumeID() VolumeID }); hasID {
		return volume.GetVolumeID()
	}
	return VolumeID{}
}

// readVolumeID takes the sysfs directory of a block device. It does not look below LVM or RAID, which can exchange their
// disks under a running node.
func readVolumeID(devicePath string) VolumeID {
	devicePath, err := filepath.EvalSymlinks(devicePath)
	if err != nil {
		return VolumeID{}
	}
	if _, err := os.Stat(filepath.Join(devicePath, "partition")); err == nil {
		devicePath = filepath.Dir(devicePath)
	}
	for index, scheme := range volumeSchemes {
		data, err := os.ReadFile(filepath.Join(devicePath, scheme.attributePath))
		if value := strings.TrimSpace(string(data)); err == nil && scheme.pattern.MatchString(value) && !strings.HasPrefix(value, hyperVWWIDPrefix) {
			return VolumeID{Scheme: uint64(index + 1), Digest: xxhash.Sum64String(value)}
		}
	}
	return VolumeID{}
}
