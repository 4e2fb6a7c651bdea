package protocol

import "testing"

func TestSaleAtItsLastLimitFitsAPacketAndTakesOnlyAClose(t *testing.T) {
	sale := &Sale{Calls: make([]SaleCall, MaxCallsBeforeReopening-1)}
	for _, step := range []struct{ isOpen, expected bool }{{false, false}, {true, true}, {true, false}, {false, true}, {true, false}} {
		call := SaleCall{IsOpen: step.isOpen}
		if hasRoom := sale.HasRoomFor(&call); hasRoom != step.expected {
			t.Fatalf("hasRoom=%t for step=%+v after callCount=%d", hasRoom, step, len(sale.Calls))
		} else if hasRoom {
			sale.Calls = append(sale.Calls, call)
		}
	}
	if size := sale.Msgsize(); size > MaxPacketBytes {
		t.Errorf("size=%d exceeds MaxPacketBytes=%d", size, MaxPacketBytes)
	}
}

func TestScheduleHasTheLimitOfAReopening(t *testing.T) {
	schedule := &SaleCall{IsSchedule: true, Windows: make([]Window, 1)}
	for callCount, expected := range map[int]bool{MaxCallsBeforePlacement: true, MaxCallsBeforeReopening - 1: true, MaxCallsBeforeReopening: false} {
		if hasRoom := (&Sale{Calls: make([]SaleCall, callCount)}).HasRoomFor(schedule); hasRoom != expected {
			t.Errorf("hasRoom=%t after callCount=%d, expected %t", hasRoom, callCount, expected)
		}
	}
}
