# A snapshot in a new volume went unnoticed on btrfs

**Found by** a model that tested the guarantees on loop devices with mocked EBS serial numbers. A site on btrfs sold its 90 units, rebooted on earlier snapshots in new volumes, and sold a 91st. On ext4 it stopped.

**Cause.** The volume's id was looked up by the directory's `st_dev`. btrfs reports an anonymous device for each subvolume.

**Fix.** `BTRFS_IOC_FS_INFO` names the file system, and `/sys/fs/btrfs` lists its devices. Neither needs a privilege. The source in `mountinfo` was rejected, because a container need not have that device file.
A file system of several devices has no id, like a RAID. The reproduction now gets `503`, with a warning from all three nodes.

**The same kind.** ZFS, overlayfs and network file systems have anonymous devices too, and no such lookup. The guarantees had promised too much for them, and now name the file systems.

**Cost.** After `btrfs replace`, a directory counts as a copy at its next start, unless its watermark proves it current. So restart each such node before you replace the next one's volume.

**Test.** `TestBtrfsHasTheVolumeIDOfItsOnlyDevice` mocks sysfs. Only the reproduction, which needs root, has made the system call on btrfs.
