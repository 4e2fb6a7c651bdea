package core

// fifo is a queue that reuses its memory. Its zero value is empty.
type fifo[Element any] struct {
	elements []Element
	start    int
}

func (queue *fifo[Element]) getLength() int { return len(queue.elements) - queue.start }

func (queue *fifo[Element]) getFirst() *Element { return &queue.elements[queue.start] }

func (queue *fifo[Element]) listElements() []Element { return queue.elements[queue.start:] }

func (queue *fifo[Element]) push(element Element) { queue.elements = append(queue.elements, element) }

func (queue *fifo[Element]) pop() Element {
	first := queue.elements[queue.start]
	if queue.start++; 2*queue.start >= len(queue.elements) {
		length := copy(queue.elements, queue.elements[queue.start:])
		clear(queue.elements[length:])
		queue.elements, queue.start = queue.elements[:length], 0
	}
	return first
}
