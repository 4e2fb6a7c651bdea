package protocol

// SpaceLevel says which writes a shard refuses with CodeOverloaded for lack of storage. Each level includes the lower ones. No level
// refuses a read, a replay, a deletion, or the confirm, release, cancel or expiry of a grant.
type SpaceLevel uint8

// Replicas exchange these numbers.
const (
	// SpaceSufficient refuses nothing.
	SpaceSufficient SpaceLevel = 0
	// SpaceRefusesRows refuses new holds and pools, which every checkpoint rewrites.
	SpaceRefusesRows SpaceLevel = 1
	// SpaceRefusesGrants refuses grants with new ids.
	SpaceRefusesGrants SpaceLevel = 2
	// SpaceRefusesIDs refuses new adjustments, extensions and amendments, and every write to an unused id.
	SpaceRefusesIDs SpaceLevel = 3
)
