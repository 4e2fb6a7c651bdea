package cli

import (
	"os"
	"slices"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/config"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/server/disaster"
)

func TestSettlementCountsRevokedSellersAsPossibleSenders(t *testing.T) {
	initializeSecuredCluster(t)
	for _, line := range []string{
		"token issue a --role sell --channel a", "token issue b --role sell --channel b", "token issue reader --channel c",
		"token revoke a", "token revoke reader", "token issue a --role sell --channel a", "token revoke a",
	} {
		checkCommandLine(t, line, false, "")
	}
	file, err := config.Load("cluster.toml")
	requireNoError(t, err)
	requireNoError(t, os.WriteFile("calls.jsonl", []byte(`{"op":"grant","id":"order","pool":"show","quantity":1}`), 0o600))
	var options disaster.SettleOptions
	requireNoError(t, readRecordedCalls("calls.jsonl", file, &options))
	if expected := []protocol.GrantScope{{Channel: "b"}, {Channel: "a"}}; !slices.Equal(options.SharedScopes, expected) {
		t.Errorf("SharedScopes=%+v, expected %+v", options.SharedScopes, expected)
	}
	if channels := options.Calls[0].PossibleChannels; !slices.Equal(channels, []string{"b", "a"}) {
		t.Errorf("PossibleChannels=%q, expected b and a", channels)
	}
}

func TestDamagedFileOfRevokedScopesKeepsNoTokenValid(t *testing.T) {
	initializeSecuredCluster(t)
	checkCommandLine(t, "token issue a --role sell --channel a", false, "")
	requireNoError(t, os.WriteFile(tokensPath+".revoked", []byte("[[scopes"), 0o600))
	checkCommandLine(t, "token revoke a", true, "the token is revoked, but")
	checkCommandLine(t, "token revoke a", true, "no token has")
}
