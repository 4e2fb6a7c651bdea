package protocol

// CompletionKey is equal for a confirm or an extension and its repeats.
type CompletionKey struct {
	id, releaseID string
	scope         GrantScope
}

// MakeCompletionKey requires an operation for which PreventsExpiry is true.
func (request *Request) MakeCompletionKey() CompletionKey {
	key := CompletionKey{id: request.ID, releaseID: request.ReleaseID}
	if request.Scope != nil {
		key.scope = *request.Scope
	}
	return key
}
