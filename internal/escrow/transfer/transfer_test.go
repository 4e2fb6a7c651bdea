package transfer

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/escrowd/escrowd/internal/base/deadline"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/escrow/ledger"
	"github.com/escrowd/escrowd/internal/testing/escrowtest"
	"github.com/escrowd/escrowd/internal/testing/propertytest"
)

var broker, member = escrowtest.GetShardID(1, 0), escrowtest.GetShardID(1, 1)

// Every announcement can be delivered at any later time, any number of times.
func TestCountsNeverExceedAllocatedUnits(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		shards := [2]*escrowtest.Shard{escrowtest.NewShard(broker, 0), escrowtest.NewShard(member, 0)}
		links := [2]*ledger.Link{shards[0].Account.OpenLink(member), shards[1].Account.OpenLink(broker)}
		var announcements [2][]protocol.Transfer
		var allocated int64
		announceTotals := func(sender int) {
			sendTotals(shards[sender].Account, links[sender], shards[sender], false)
			_, durable := shards[sender].TakeMessages(links[sender].Peer)
			announcements[sender] = append(announcements[sender], durable.Transfers...)
		}
		deliverTotals := func(sender, index int) {
			if _, err := Merge(links[1-sender], &announcements[sender][index], sender == 1); err != nil {
				t.Fatal(err)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"change": func(t *rapid.T) {
				change := rapid.Int64Range(-shards[1].Account.GetCount(), 9).Draw(t, "change")
				shards[1].AddCount(escrowtest.GetShardID(1, 2), change)
				allocated += change
			},
			"report": func(t *rapid.T) {
				links[1].ReportCount(rapid.Int64Range(0, shards[1].Account.GetCount()).Draw(t, "count"))
			},
			"deliver": func(t *rapid.T) {
				sender := rapid.IntRange(0, 1).Draw(t, "sender")
				announceTotals(sender)
				deliverTotals(sender, rapid.IntRange(0, len(announcements[sender])-1).Draw(t, "index"))
			},
			"": func(t *rapid.T) {
				if brokerCount, memberCount := shards[0].Account.GetCount(), shards[1].Account.GetCount(); min(brokerCount, memberCount) < 0 || brokerCount+memberCount > allocated {
					t.Fatalf("brokerCount=%d memberCount=%d with allocated=%d", brokerCount, memberCount, allocated)
				}
			},
		})
		links[1].ReportCount(shards[1].Account.GetCount())
		for _, sender := range []int{1, 0} {
			announceTotals(sender)
			deliverTotals(sender, len(announcements[sender])-1)
		}
		if count, estimate := shards[0].Account.GetCount(), links[0].EstimateMemberUnits(); count != allocated || estimate != shards[1].Account.GetFree() || !links[1].IsCountSettled() {
			t.Fatalf("brokerCount=%d estimate=%d, expected %d and %d", count, estimate, allocated, shards[1].Account.GetFree())
		}
	})
}

func TestEchoOfALostReportIsAnError(t *testing.T) {
	link := escrowtest.NewShard(member, 0).Account.OpenLink(broker)
	if _, err := Merge(link, &protocol.Transfer{Count: protocol.CountReport{Version: 1}}, false); err == nil {
		t.Error("the echo was accepted")
	}
}

func TestAnnouncementBacksOffUntilItIsConfirmed(t *testing.T) {
	shard := escrowtest.NewShard(member, 0)
	link := shard.Account.OpenLink(broker)
	var announcer Announcer
	announcer.Announce(link)
	var sendMillis []int64
	for now := time.Duration(0); now < 3*time.Second; {
		wakeAt := announcer.Advance(now, shard.Account, shard)
		if _, durable := shard.TakeMessages(broker); len(durable.Transfers) > 0 {
			sendMillis = append(sendMillis, now.Milliseconds())
		}
		now = wakeAt
	}
	if expected := []int64{0, 250, 750, 1500, 2250}; !slices.Equal(sendMillis, expected) {
		t.Errorf("sendMillis=%v, expected %v", sendMillis, expected)
	}
	if _, err := Merge(link, &protocol.Transfer{IsReply: true}, false); err != nil || announcer.Advance(time.Minute, shard.Account, shard) != deadline.Never {
		t.Errorf("err=%v, expected the reply to end the announcements", err)
	}
}
