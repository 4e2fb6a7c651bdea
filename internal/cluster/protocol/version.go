package protocol

import "fmt"

// Version names a set of message and storage formats. The cluster version is the one that nodes may write: see
// docs/formats.md. It is 0 at a node that has not learned it.
type Version uint8

// VersionRange is the inclusive range of versions that a build can read and write.
type VersionRange struct{ Min, Max Version }

// Version9 gates the formats that a build of version 8 would misread. docs/formats.md lists them.
const Version9 Version = 9

// SupportedVersions is the range of this build.
var SupportedVersions = VersionRange{Min: 8, Max: 9}

// CanJoin reports whether a build with this range can run at clusterVersion.
func (versions VersionRange) CanJoin(clusterVersion Version) bool {
	return clusterVersion == 0 || (versions.Min <= clusterVersion && clusterVersion <= versions.Max)
}

// Intersect returns the versions that both ranges have.
func (versions VersionRange) Intersect(other VersionRange) (common VersionRange, found bool) {
	common = VersionRange{max(versions.Min, other.Min), min(versions.Max, other.Max)}
	return common, common.Min <= common.Max
}

func (versions VersionRange) String() string {
	if versions.Max <= versions.Min {
		return fmt.Sprint(versions.Min)
	}
	return fmt.Sprintf("%d-%d", versions.Min, versions.Max)
}
