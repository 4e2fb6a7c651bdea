package protocol

// GetRefusingState returns the state of the grant that has made a write fail, or StateNone.
func (call *ImportedCall) GetRefusingState() State {
	switch {
	case call.Response != nil && call.Response.Code == CodeExpired:
		return StateExpired
	case call.Response != nil && call.Response.Code == CodeConfirmed:
		return StateConfirmed
	case call.Response != nil && call.Response.Code == CodeReleased:
		return StateReleased
	default:
		return StateNone
	}
}
