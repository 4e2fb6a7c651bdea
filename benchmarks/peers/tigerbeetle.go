//go:build tigerbeetle

package main

/*
#cgo LDFLAGS: -ltb_client -lm
#include <stdlib.h>
#include <tb_client.h>

extern void completePacket(uintptr_t, tb_packet_t*, uint64_t, uint8_t*, uint32_t);
*/
import "C"

import (
	"context"
	"encoding/binary"
	"fmt"
	"runtime/cgo"
	"slices"
	"strings"
	"time"
	"unsafe"
)

// The account of pool i has the id firstPoolAccountID + i.
const (
	fundingAccountID = 1 + iota
	salesAccountID
	firstPoolAccountID
)

// tigerBeetleSystem models a purchase as a transfer whose id is the request id.
type tigerBeetleSystem struct {
	clients                 []*C.tb_client_t
	poolCount, sessionCount int
}

// pendingPacket is allocated in C memory, because the client retains it until completion.
type pendingPacket struct {
	packet      C.tb_packet_t
	replyHandle cgo.Handle
}

func init() { startFuncBySystem["tigerbeetle"] = startTigerBeetle }

func startTigerBeetle(ctx context.Context, options *options, processes *processGroup, limits []int64) (system, error) {
	var addresses []string
	for index := range options.copyCount {
		addresses = append(addresses, formatAddress(options.basePort+index))
	}
	addressList := strings.Join(addresses, ",")
	for index := range options.copyCount {
		fileName := fmt.Sprintf("node%d.tigerbeetle", index)
		err := processes.runCommand("tigerbeetle", "format", "--cluster=1",
			fmt.Sprintf("--replica=%d", index), fmt.Sprintf("--replica-count=%d", options.copyCount), fileName)
		if err != nil {
			return nil, err
		}
		if err := processes.startServer(ctx, options.basePort+index, "tigerbeetle", "start", "--addresses="+addressList, "--cache-grid=2GiB", fileName); err != nil {
			return nil, err
		}
	}
	tigerBeetle := &tigerBeetleSystem{poolCount: len(limits)}
	for range options.tigerBeetleClientCount {
		client, err := openTigerBeetleClient(addressList, processes)
		if err != nil {
			return nil, err
		}
		tigerBeetle.clients = append(tigerBeetle.clients, client)
	}
	return tigerBeetle, tigerBeetle.createPools(ctx, limits)
}

func openTigerBeetleClient(addressList string, processes *processGroup) (*C.tb_client_t, error) {
	client := (*C.tb_client_t)(C.calloc(1, C.sizeof_tb_client_t))
	clusterID, addresses := encodeUint128(1), C.CString(addressList)
	defer C.free(unsafe.Pointer(addresses))
	status := C.tb_client_init(client, (*C.uint8_t)(&clusterID[0]), addresses, C.uint32_t(len(addressList)), 0, C.tb_completion_t(C.completePacket))
	if status != C.TB_INIT_SUCCESS {
		return nil, fmt.Errorf("tb_client_init with addresses=%s returned status=%d", addressList, status)
	}
	processes.cleanupFuncs = append(processes.cleanupFuncs, func() {
		C.tb_client_deinit(client)
		C.free(unsafe.Pointer(client))
	})
	return client, nil
}

// createPools ignores the results of single events: checkConservation detects a missing pool.
func (tigerBeetle *tigerBeetleSystem) createPools(ctx context.Context, limits []int64) error {
	accounts := []C.tb_account_t{
		{id: encodeUint128(fundingAccountID), ledger: 1, code: 1},
		{id: encodeUint128(salesAccountID), ledger: 1, code: 1},
	}
	var transfers []C.tb_transfer_t
	for index, limit := range limits {
		accountID := getPoolAccountID(index)
		accounts = append(accounts, C.tb_account_t{id: accountID, ledger: 1, code: 1, flags: C.TB_ACCOUNT_DEBITS_MUST_NOT_EXCEED_CREDITS})
		transfers = append(transfers, buildTransfer(accountID, encodeUint128(fundingAccountID), accountID, limit))
	}
	if _, err := submitEvents[C.tb_create_account_result_t](ctx, tigerBeetle.clients[0], C.TB_OPERATION_CREATE_ACCOUNTS, accounts); err != nil {
		return err
	}
	_, err := submitEvents[C.tb_create_transfer_result_t](ctx, tigerBeetle.clients[0], C.TB_OPERATION_CREATE_TRANSFERS, transfers)
	return err
}

func (tigerBeetle *tigerBeetleSystem) openSession(context.Context) (decideFunc, error) {
	client := tigerBeetle.clients[tigerBeetle.sessionCount%len(tigerBeetle.clients)]
	tigerBeetle.sessionCount++
	return func(ctx context.Context, requests []buyRequest, outcomes []bool) error {
		transfers := make([]C.tb_transfer_t, len(requests))
		for index, request := range requests {
			slices.Reverse(request.id[:]) // Ids are little-endian here, and must stay ordered by time.
			transfers[index] = buildTransfer(request.id, getPoolAccountID(request.poolIndex), encodeUint128(salesAccountID), request.quantity)
			addHoldFields(&transfers[index], &request)
		}
		results, err := submitEvents[C.tb_create_transfer_result_t](ctx, client, C.TB_OPERATION_CREATE_TRANSFERS, transfers)
		for index, result := range results {
			switch result.status {
			case C.TB_CREATE_TRANSFER_CREATED, C.TB_CREATE_TRANSFER_EXISTS:
				outcomes[index] = true
			case C.TB_CREATE_TRANSFER_EXCEEDS_CREDITS, C.TB_CREATE_TRANSFER_ID_ALREADY_FAILED, C.TB_CREATE_TRANSFER_PENDING_TRANSFER_EXPIRED:
				outcomes[index] = false
			default:
				return fmt.Errorf("transfer id=%x has the unexpected status=%d", requests[index].id, result.status)
			}
		}
		return err
	}, nil
}

func (tigerBeetle *tigerBeetleSystem) readRemainingUnits(ctx context.Context) (remainingUnits []int64, err error) {
	accountIDs := make([][16]byte, tigerBeetle.poolCount)
	for index := range accountIDs {
		accountIDs[index] = getPoolAccountID(index)
	}
	accounts, err := submitEvents[C.tb_account_t](ctx, tigerBeetle.clients[0], C.TB_OPERATION_LOOKUP_ACCOUNTS, accountIDs)
	for _, account := range accounts {
		credits, debits := binary.LittleEndian.Uint64(account.credits_posted[:]), binary.LittleEndian.Uint64(account.debits_posted[:])
		remainingUnits = append(remainingUnits, int64(credits-debits-binary.LittleEndian.Uint64(account.debits_pending[:])))
	}
	return remainingUnits, err
}

// addHoldFields makes a hold a pending transfer, and its confirm a transfer with an adjacent id that posts it.
func addHoldFields(transfer *C.tb_transfer_t, request *buyRequest) {
	switch {
	case request.isConfirm:
		transfer.flags, transfer.pending_id = C.TB_TRANSFER_POST_PENDING_TRANSFER, transfer.id
		transfer.id[0] ^= 1
	case request.ttl > 0:
		transfer.flags, transfer.timeout = C.TB_TRANSFER_PENDING, C.uint32_t(request.ttl/time.Second)
	}
}

func getPoolAccountID(poolIndex int) [16]byte {
	return encodeUint128(firstPoolAccountID + int64(poolIndex))
}

func buildTransfer(id, debitAccountID, creditAccountID [16]byte, amount int64) C.tb_transfer_t {
	return C.tb_transfer_t{
		id: id, debit_account_id: debitAccountID, credit_account_id: creditAccountID, amount: encodeUint128(amount), ledger: 1, code: 1,
	}
}

func encodeUint128(value int64) (encoded [16]byte) {
	binary.LittleEndian.PutUint64(encoded[:], uint64(value))
	return encoded
}

// submitEvents sends events as one packet and returns one Result per event. An error ends the run,
// so the packet is freed only on success; the client may still hold it otherwise.
func submitEvents[Result, Event any](ctx context.Context, client *C.tb_client_t, operation C.uint8_t, events []Event) ([]Result, error) {
	payload := unsafe.Slice((*byte)(unsafe.Pointer(&events[0])), len(events)*int(unsafe.Sizeof(events[0])))
	replies := make(chan []byte, 1)
	pending := (*pendingPacket)(C.calloc(1, C.size_t(unsafe.Sizeof(pendingPacket{}))))
	pending.replyHandle = cgo.NewHandle(replies)
	pending.packet.operation, pending.packet.data, pending.packet.data_size = operation, C.CBytes(payload), C.uint32_t(len(payload))
	if status := C.tb_client_submit(client, &pending.packet); status != C.TB_CLIENT_OK {
		return nil, fmt.Errorf("tb_client_submit with operation=%d returned status=%d", operation, status)
	}
	var reply []byte
	select {
	case reply = <-replies:
	case <-ctx.Done():
		return nil, fmt.Errorf("operation=%d: %w", operation, ctx.Err())
	}
	results := make([]Result, len(events))
	if expectedSize := len(results) * int(unsafe.Sizeof(results[0])); pending.packet.status != C.TB_PACKET_OK || len(reply) != expectedSize {
		return nil, fmt.Errorf("operation=%d returned status=%d and size=%d: expected 0 and %d", operation, pending.packet.status, len(reply), expectedSize)
	}
	copy(unsafe.Slice((*byte)(unsafe.Pointer(&results[0])), len(reply)), reply)
	pending.replyHandle.Delete()
	C.free(pending.packet.data)
	C.free(unsafe.Pointer(pending))
	return results, nil
}

//export completePacket
func completePacket(callbackContext C.uintptr_t, packet *C.tb_packet_t, timestamp C.uint64_t, reply *C.uint8_t, replySize C.uint32_t) {
	replies := (*pendingPacket)(unsafe.Pointer(packet)).replyHandle.Value().(chan []byte)
	replies <- slices.Clone(unsafe.Slice((*byte)(reply), replySize))
}
