package floor

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

// peerModel has a peer's Lowerings, and a list of those that have not ended by rule 11.
type peerModel struct {
	lowerings                    Lowerings
	pending                      []scopedLowering
	sequence, floorAck, boundAck uint64
	leaseEnd                     time.Duration
}

type scopedLowering struct {
	lowering
	scope protocol.FloorScope
}

func (peer *peerModel) addLowering(scope protocol.FloorScope, round Round) {
	peer.lowerings.Add(scope, round, peer.sequence+1, peer.leaseEnd)
	added := scopedLowering{lowering{round, peer.sequence + 1, peer.leaseEnd}, scope}
	if scope == protocol.ScopeShard {
		added.expiresAt += SiteLeaseDuration
	}
	peer.pending = append(peer.pending, added)
}

func (peer *peerModel) removeEnded(now time.Duration) {
	peer.lowerings.Remove(now, peer.floorAck, peer.boundAck)
	peer.pending = slices.DeleteFunc(peer.pending, func(pending scopedLowering) bool {
		if pending.scope == protocol.ScopePool {
			return pending.expiresAt <= now || pending.sequence <= peer.boundAck
		}
		return pending.expiresAt <= now || pending.sequence <= peer.floorAck
	})
}

func TestHorizonWaitsForExactlyTheLoweringsOfItsScopes(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		peers := []*peerModel{{}, {}}
		var now time.Duration
		var openRound Round
		drawPeer := func(t *rapid.T) *peerModel { return peers[rapid.IntRange(0, len(peers)-1).Draw(t, "peer")] }
		haveEnded := func(round Round, scopes ...protocol.FloorScope) bool {
			return round < openRound && !slices.ContainsFunc(slices.Concat(peers[0].pending, peers[1].pending), func(pending scopedLowering) bool {
				return pending.round <= round && slices.Contains(scopes, pending.scope)
			})
		}
		t.Repeat(map[string]func(*rapid.T){
			"wait": func(t *rapid.T) { now += drawMillis(t, "duration", 1, 700) },
			"lower": func(t *rapid.T) {
				drawPeer(t).addLowering(protocol.FloorScope(rapid.IntRange(0, int(protocol.ScopePool)).Draw(t, "scope")), openRound)
			},
			"send": func(t *rapid.T) {
				peer := drawPeer(t)
				peer.sequence, peer.leaseEnd = peer.sequence+1, now+MemberLeaseDuration
			},
			"ack floors": func(t *rapid.T) {
				peer := drawPeer(t)
				peer.floorAck = rapid.Uint64Range(peer.floorAck, peer.sequence).Draw(t, "sequence")
			},
			"ack bounds": func(t *rapid.T) {
				peer := drawPeer(t)
				peer.boundAck = rapid.Uint64Range(peer.boundAck, peer.sequence).Draw(t, "sequence")
			},
			"close round": func(t *rapid.T) {
				openRound++
				horizon := NewHorizon(openRound)
				for _, peer := range peers {
					peer.removeEnded(now)
					if horizon.Include(&peer.lowerings); peer.lowerings.IsEmpty() != (len(peer.pending) == 0) {
						t.Fatalf("IsEmpty=%t with pending=%v", peer.lowerings.IsEmpty(), peer.pending)
					}
				}
				for round := range openRound + 1 {
					actual := [...]bool{horizon.MayAcknowledge(round, false), horizon.MayAcknowledge(round, true), horizon.IsStable(round)}
					expected := [...]bool{
						haveEnded(round, protocol.ScopePool), haveEnded(round, protocol.ScopePool, protocol.ScopeSite),
						haveEnded(round, protocol.ScopePool, protocol.ScopeSite, protocol.ScopeShard),
					}
					if actual != expected {
						t.Fatalf("round=%d permits a remote ack, a local ack and a return: %v, expected %v", round, actual, expected)
					}
				}
			},
		})
	})
}
