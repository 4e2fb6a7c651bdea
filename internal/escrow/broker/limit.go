package broker

// Mint raises the limit at the origin, and shares the new units among the sites.
func (pool *Pool) Mint(id string, claim uint32, units int64) {
	pool.Account.Mint(id, claim, units)
	pool.Distribute(units, nil)
	pool.announcer.AnnounceUnsettled(pool.Account)
}

// Burn lowers the limit by free units of this shard, and starts to announce that.
func (pool *Pool) Burn(units int64) {
	if origin := pool.tree.Cluster.GetOrigin(pool.name); origin == pool.tree.Shard {
		pool.Account.AdjustAtOrigin(-units)
	} else {
		pool.Account.OpenLink(origin).Burn(units)
	}
	pool.announcer.AnnounceUnsettled(pool.Account)
}
