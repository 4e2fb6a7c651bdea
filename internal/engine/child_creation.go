package engine

import "github.com/escrowd/escrowd/internal/cluster/protocol"

// isChildCreation reports whether a request is a step of "Parents" in spec/orders.md.
func isChildCreation(request *protocol.Request) bool { return len(request.GetAncestors()) > 0 }

func makeRegistration(creation protocol.Request) *protocol.Request {
	creation.Operation = protocol.OperationRegisterChild
	return &creation
}

// advanceChildCreation handles the response to one step.
func (router *router) advanceChildCreation(current *call, response *protocol.Response) {
	switch request := current.request; {
	case request.Operation == protocol.OperationRegisterChild && response.Code == protocol.CodeOK:
		request.Query = new(*request.Query)
		request.Query.Ancestors = response.Report.Ancestors
		router.startStep(current, protocol.OperationCreatePool)
	case request.Operation == protocol.OperationCreatePool && response.Code == protocol.CodeOtherParent:
		router.startStep(current, protocol.OperationRejectChild)
	default:
		router.respond(current, response)
	}
}
