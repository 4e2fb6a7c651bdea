package protocol

import "github.com/escrowd/escrowd/internal/base/admission"

// GetClass returns the admission class of a call with an id.
func (operation Operation) GetClass() admission.Class {
	switch operation {
	case OperationConfirm, OperationExtend, OperationRelease, OperationCancel:
		return admission.ClassCompletion
	case OperationGetGrant:
		return admission.ClassRead
	default:
		return admission.ClassOrder
	}
}
