package httpapi

import (
	"cmp"
	"slices"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/escrowd/escrowd/internal/base/admission"
	"github.com/escrowd/escrowd/internal/base/callframe"
	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

const maxTimeoutMillis = maxTTLMillis

func (stream *stream) parseLine(line []byte) (request protocol.Request, options callframe.CallOptions, err error) {
	if stream.conn.HasFrames() {
		return stream.decoder.parseCallFrame(line)
	}
	request, options.Timeout, err = stream.decoder.parseStreamCall(line)
	return request, options, err
}

// parseStreamCall reads a call of a JSON stream.
func (decoder *bodyDecoder) parseStreamCall(line []byte) (request protocol.Request, timeout time.Duration, err error) {
	var item object
	decoder.parseBody(line, &item)
	return parseStreamItem(&item)
}

// parseCallFrame reads the payload of a call's frame.
func (decoder *bodyDecoder) parseCallFrame(payload []byte) (request protocol.Request, options callframe.CallOptions, err error) {
	options, encoded, err := callframe.ParseCall(payload)
	if err != nil {
		return request, options, err
	}
	var item object
	if callframe.IsJSON(encoded) {
		decoder.parseBody(encoded, &item)
	} else {
		parsePackedItem(encoded, &item)
	}
	request, timeout, err := parseStreamItem(&item)
	options.Timeout = cmp.Or(timeout, options.Timeout)
	return request, options, err
}

// parseStreamItem reads a batch item or a get, either of which may have a timeout.
func parseStreamItem(item *object) (request protocol.Request, timeout time.Duration, err error) {
	if item.hasField(fieldTimeout) {
		timeout = time.Duration(item.takeInteger(fieldTimeout, 1, maxTimeoutMillis)) * time.Millisecond
	}
	if string(item.takeText(fieldOp)) == "get" {
		request = protocol.Request{Operation: protocol.OperationGetGrant, ID: item.takeName(fieldGrantID)}
	} else {
		request = parseBatchItem(item)
	}
	return request, timeout, item.finish()
}

// scanClass returns the class of a line without parsing it.
func (stream *stream) scanClass(line []byte) admission.Class {
	if !stream.conn.HasFrames() {
		return scanClass(line)
	}
	_, item, err := callframe.ParseCall(line)
	if err != nil || callframe.IsJSON(item) {
		return scanClass(item)
	}
	operation, _, _ := msgp.ReadStringZC(msgp.Locate(fieldNames[fieldOp], item)) // An invalid item counts as an order.
	return admission.GetItemClass(string(operation))
}

// MakeStreamCall is the inverse of parseStreamItem.
func MakeStreamCall(request *protocol.Request) callframe.Call {
	call := callframe.Call{
		Operation: operationNames[request.Operation], GrantID: request.ID, ID: request.ReleaseID, Pool: request.Pool, Quantity: request.Quantity,
		TTLMillis: request.TTLMillis, Reference: request.Reference, Channel: request.Channel,
	}
	switch request.Operation {
	case protocol.OperationGrant:
		call.ID, call.GrantID = request.ID, ""
	case protocol.OperationGetGrant:
		call.Operation = "get"
	}
	if request.IsRemote {
		call.Durability = "remote"
	}
	if request.IfHeld {
		call.IfState = stateNames[protocol.StateHeld]
	}
	if request.Cart != nil {
		call.Pool = ""
		addCart(&call, request)
	}
	return call
}

func addCart(call *callframe.Call, request *protocol.Request) {
	switch cart := request.Cart; {
	case request.Operation == protocol.OperationAmend:
		call.Add, call.Remove = selectItems(cart.Items, 1), selectItems(cart.Items, -1)
		if cart.RequiredState != protocol.StateNone {
			call.IfState = stateNames[cart.RequiredState]
		}
	case request.IsChoice():
		for _, item := range cart.Items {
			call.AnyOf = append(call.AnyOf, item.Pool)
		}
		call.Quantity, call.MinQuantity = cart.Items[0].Quantity, cart.MinQuantity
	default: // The first item selects the pool whose width the result reports.
		call.Items = selectItems(cart.Items, 1)
		first := slices.IndexFunc(cart.Items, func(item protocol.Item) bool { return item.Pool == request.Pool })
		call.Items[0], call.Items[first] = call.Items[first], call.Items[0]
	}
}

// selectItems returns the items whose quantities have sign, with positive quantities.
func selectItems(items []protocol.Item, sign int64) (selected []callframe.CallItem) {
	for _, item := range items {
		if item.Quantity*sign > 0 {
			selected = append(selected, callframe.CallItem{Pool: item.Pool, Quantity: item.Quantity * sign})
		}
	}
	return selected
}
