package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

var blockDevicesPath, btrfsPath = "/sys/dev/block", "/sys/fs/btrfs"

// btrfsInfo is the result of btrfsInfoRequest, which is BTRFS_IOC_FS_INFO and needs no privilege.
type btrfsInfo struct {
	_, _ uint64
	uuid [16]byte
	_    [992]byte
}

const btrfsInfoRequest = 0x8400941f

// GetVolumeID implements the function GetVolumeID.
func (d *Directory) GetVolumeID() VolumeID {
	descriptor, err := unix.Open(d.path, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return VolumeID{}
	}
	defer unix.Close(descriptor)
	// The st_dev of btrfs names a subvolume, and no block device.
	var info btrfsInfo
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), btrfsInfoRequest, uintptr(unsafe.Pointer(&info))); errno == 0 {
		return readBtrfsVolumeID(info.uuid)
	}
	var status unix.Stat_t
	if unix.Fstat(descriptor, &status) != nil {
		return VolumeID{}
	}
	return readVolumeID(fmt.Sprintf("%s/%d:%d", blockDevicesPath, unix.Major(status.Dev), unix.Minor(status.Dev)))
}

// readBtrfsVolumeID treats a file system of several devices like a RAID.
func readBtrfsVolumeID(uuid [16]byte) VolumeID {
	pattern := fmt.Sprintf("%s/%x-%x-%x-%x-%x/devices/*/dev", btrfsPath, uuid[:4], uuid[4:6], uuid[6:8], uuid[8:10], uuid[10:])
	paths, _ := filepath.Glob(pattern) // The pattern is valid.
	if len(paths) != 1 {
		return VolumeID{}
	}
	deviceNumber, err := os.ReadFile(paths[0])
	if err != nil {
		return VolumeID{}
	}
	return readVolumeID(filepath.Join(blockDevicesPath, strings.TrimSpace(string(deviceNumber))))
}
