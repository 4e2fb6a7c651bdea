package cli

import "testing"

// These are the rows of the table of saved refusals in docs/api.md.
func TestSavedRefusalChangesOnlyAnUnusedID(t *testing.T) {
	startRemoteCluster(t)
	runRemoteSteps(t, []remoteStep{
		{"pool create show 10", 0, ""},
		{"grant create show 1 --id granted", 0, ""},
		{"pool adjust show --delta 1 --id adjustment", 0, ""},

		{"grant create later 1 --id free", exitNotFound, "pool_not_found"},
		{"grant create later 1 --id granted", exitRefused, "id_conflict"},
		{"pool create later 10", 0, ""},
		{"grant create later 1 --id free", exitNotFound, "pool_not_found"},
		{"grant create later 2 --id free", 0, "granted"},

		{"grant confirm closed", exitNotFound, "grant_not_found"},
		{"grant create show 1 --id closed", exitRefused, "cancelled"},
		{"grant confirm closed", exitNotFound, "grant_not_found"},
		{"grant extend closed-cart --ttl 1m --id e", exitNotFound, "grant_not_found"},
		{"grant create show 1 later 1 --id closed-cart --ttl 1m", exitRefused, "cancelled"},
		{"grant extend closed-cart --ttl 1m --id e", exitNotFound, "grant_not_found"},

		{"grant confirm adjustment", exitNotFound, "grant_not_found"},
		{"grant create show 1 --id adjustment", exitRefused, "id_conflict"},
		{"pool adjust show --delta 1 --id adjustment --json", 0, `"replayed":true`},

		{"pool delete show --force", 0, ""},
		{"grant create show 1 --id granted", exitNotFound, "pool_not_found"},
		{"grant create later 3 --id granted", exitRefused, "id_conflict"},
	})
}
