package node

import "github.com/escrowd/escrowd/internal/base/admission"

// GetRoom returns how many more requests of class the node accepts. It is not positive while the class is shed.
func (node *Node) GetRoom(class admission.Class) int {
	return class.ScaleLimit(int(node.admissionLimit.Load())) - int(node.pendingRequestCount.Load())
}

// GetStreamRoom is GetRoom for requests from streams.
func (node *Node) GetStreamRoom(class admission.Class) int {
	return class.ScaleLimit(int(node.streamLimit.Load())) - int(node.pendingRequestCount.Load())
}
