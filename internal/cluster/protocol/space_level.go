package protocol

// SpaceLevel says which writes a shard refuses with CodeOverloaded for lack of storage. Each level includes the lower ones. No level
// refuses a deletion, or a replay unless its hold is overdue.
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
	// SpaceRefusesCompletions refuses confirms, releases and cancels, and defers expiries. They would stop every voter.
	SpaceRefusesCompletions SpaceLevel = 4
)
