package httpapi

import "github.com/escrowd/escrowd/internal/cluster/protocol"

// Result is the response to one call, with a body that is already encoded.
type Result struct {
	Status     int
	Replayed   bool
	GrantState string
	// GrantVersion applies only with HasGrantVersion, since it can be 0.
	GrantVersion    uint64
	HasGrantVersion bool
	Body            []byte
}

// makeResultHeader returns the Result of a response without its Body.
func makeResultHeader(request *protocol.Request, response *protocol.Response) Result {
	status := getStatusCode(request, response)
	return Result{
		Status: status, Replayed: response.Replayed, GrantState: getGrantState(request, response),
		GrantVersion: response.Grant.Version, HasGrantVersion: hasGrantVersion(request.Operation, status),
	}
}

// MakeRejectionResult returns the problem with code and reason, and counts an overload as a shed request.
// isRejection is false unless the problem is an invalid request, a refused token or an overload.
func (front *Frontend) MakeRejectionResult(code, reason, detail string) (result Result, isRejection bool) {
	for _, problem := range []*Problem{problemInvalidRequest, problemUnauthorized, ProblemForbidden, problemOverloaded} {
		if code == problem.code && reason == problem.reason {
			if problem == problemOverloaded {
				front.shedCounts[shedRequestLimit].Add(1)
			}
			return problem.makeResult(detail), true
		}
	}
	return Result{}, false
}

// MakeUndecidedResult returns the 503 of code, which leaves the call's outcome unknown.
func MakeUndecidedResult(code protocol.Code, detail string) Result {
	return refusals[code].problem.makeResult(detail)
}

func (problem *Problem) makeResult(detail string) Result {
	return Result{Status: problem.status, Body: problem.appendDocument(nil, detail)}
}

// WriteResult responds with result.
func (exchange *Exchange) WriteResult(result Result) {
	exchange.setResultHeaders(&result)
	exchange.writeOutput(result.Status, append(exchange.output[:0], result.Body...))
}

// AllocateResults returns one Result for each of batch.Requests. The caller sets it before sending its index to batch.Completed.
func (batch *Batch) AllocateResults() []Result {
	results := make([]Result, len(batch.Requests))
	batch.appendResult = func(output []byte, requestIndex int) []byte {
		result := &results[requestIndex]
		return append(append(appendResultHeader(output, result), result.Body...), '}')
	}
	return results
}
