package ledger

// ReadIncarnation returns the incarnation in a shard's committed rows, or 0 if they have none yet, and whether
// it is registered.
func ReadIncarnation(getRow func(key string) (string, bool)) (incarnation uint64, isRegistered bool) {
	var identity Identity
	if value, found := getRow(identityRowPrefix); found {
		_, _ = identity.UnmarshalMsg([]byte(value)) // A leader reports a malformed row when it loads the ledger.
	}
	return identity.Incarnation, identity.IsRegistered
}
