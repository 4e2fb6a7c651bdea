package protocol

import "fmt"

// Version names a set of message and storage formats. The cluster version is the one that nodes may write: see
// docs/formats.md.
type Version uint8

// VersionRange is the inclusive range of versions that a build can read and write.
type VersionRange struct{ Min, Max Version }

// SupportedVersions is the range of this build.
var SupportedVersions = VersionRange{Min: 10, Max: 10}

// CanJoin reports whether a build with this range can run at clusterVersion.
func (versions VersionRange) CanJoin(clusterVersion Version) bool {
	return versions.Min <= clusterVersion && clusterVersion <= versions.Max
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
