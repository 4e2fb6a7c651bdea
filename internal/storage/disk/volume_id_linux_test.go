package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// readMockedVolumeID puts a directory on deviceName, in a sysfs that has one attribute.
func readMockedVolumeID(t *testing.T, deviceName, attributePath, value string) VolumeID {
	t.Helper()
	sysfsPath, dataPath, realPath := t.TempDir(), t.TempDir(), blockDevicesPath
	blockDevicesPath = sysfsPath
	defer func() { blockDevicesPath = realPath }()
	files := map[string]string{attributePath: value + "\n"}
	if filepath.Dir(deviceName) != "." {
		files[deviceName+"/partition"] = "1\n"
	}
	var status unix.Stat_t
	err := unix.Stat(dataPath, &status)
	for name, content := range files {
		path := filepath.Join(sysfsPath, name)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600))
	}
	linkPath := fmt.Sprintf("%s/%d:%d", sysfsPath, unix.Major(status.Dev), unix.Minor(status.Dev))
	if err := errors.Join(err, os.Symlink(deviceName, linkPath)); err != nil {
		t.Fatal(err)
	}
	return GetVolumeID(&Directory{path: dataPath})
}

func TestVolumeIDsDifferOnlyBetweenVolumes(t *testing.T) {
	type device struct{ name, attributePath, value string }
	ebsVolume := device{"nvme1n1", "nvme1n1/device/serial", "vol0123456789abcdef0 "}
	cinderVolume := device{"vdb", "vdb/serial", "6f1c2a9e-41d7-4b0c-9"}
	for name, testCase := range map[string]struct {
		before, after device
		isDifferent   bool
	}{
		"new EBS volume":     {ebsVolume, device{"nvme1n1", "nvme1n1/device/serial", "vol0fedcba9876543210"}, true},
		"partition":          {ebsVolume, device{"nvme1n1/nvme1n1p1", "nvme1n1/device/serial", "vol0fedcba9876543210"}, true},
		"new Cinder volume":  {cinderVolume, device{"vdb", "vdb/serial", "0a1c2a9e-41d7-4b0c-9"}, true},
		"new logical unit":   {device{"sdb", "sdb/device/wwid", "naa.6000c29000000001"}, device{"sdb", "sdb/device/wwid", "naa.6000c29000000002"}, true},
		"renumbered device":  {ebsVolume, device{"nvme2n1", "nvme2n1/device/serial", "vol0123456789abcdef0"}, false},
		"changed bus":        {cinderVolume, device{"sdb", "sdb/device/wwid", "naa.6000c29000000001"}, false},
		"id becomes unknown": {ebsVolume, device{"xvdf", "xvdf/size", "8"}, false},
		"attachment name":    {device{"vdb", "vdb/serial", "persistent-disk-1"}, device{"vdb", "vdb/serial", "persistent-disk-2"}, false},
		"Hyper-V":            {device{"sdb", "sdb/device/wwid", "naa.6002248000000001"}, device{"sdb", "sdb/device/wwid", "naa.6002248000000002"}, false},
	} {
		before := readMockedVolumeID(t, testCase.before.name, testCase.before.attributePath, testCase.before.value)
		after := readMockedVolumeID(t, testCase.after.name, testCase.after.attributePath, testCase.after.value)
		if after.DiffersFrom(before) != testCase.isDifferent || before.DiffersFrom(after) != testCase.isDifferent {
			t.Errorf("%s: before=%v and after=%v, expected isDifferent=%t", name, before, after, testCase.isDifferent)
		}
	}
}

func TestBtrfsHasTheVolumeIDOfItsOnlyDevice(t *testing.T) {
	sysfsPath, realDevicesPath, realBtrfsPath := t.TempDir(), blockDevicesPath, btrfsPath
	blockDevicesPath, btrfsPath = sysfsPath, sysfsPath
	defer func() { blockDevicesPath, btrfsPath = realDevicesPath, realBtrfsPath }()
	writeAttribute := func(name, value string) {
		path := filepath.Join(sysfsPath, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(value+"\n"), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	const devicesPath = "0a000000-0000-0000-0000-0000000000ff/devices/"
	uuid := [16]byte{0: 0x0a, 15: 0xff}
	writeAttribute(devicesPath+"nvme1n1/dev", "259:1")
	writeAttribute("259:1/device/serial", "vol0123456789abcdef0")
	original := readBtrfsVolumeID(uuid)
	writeAttribute("259:1/device/serial", "vol0fedcba9876543210")
	if restored := readBtrfsVolumeID(uuid); !restored.DiffersFrom(original) {
		t.Errorf("original=%v and restored=%v, expected different ids", original, restored)
	}
	writeAttribute(devicesPath+"nvme2n1/dev", "259:2")
	if id := readBtrfsVolumeID(uuid); id != (VolumeID{}) {
		t.Errorf("id=%v with two devices, expected none", id)
	}
}
