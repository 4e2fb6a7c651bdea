package disk

import (
	"fmt"

	"golang.org/x/sys/unix"
)

var blockDevicesPath = "/sys/dev/block"

// GetVolumeID implements the function GetVolumeID.
func (d *Directory) GetVolumeID() VolumeID {
	var status unix.Stat_t
	if unix.Stat(d.path, &status) != nil {
		return VolumeID{}
	}
	return readVolumeID(fmt.Sprintf("%s/%d:%d", blockDevicesPath, unix.Major(status.Dev), unix.Minor(status.Dev)))
}
