package isofarm

import (
	"bufio"
	"bytes"
	"math"
	"time"
)

const (
	// A step that takes this long may be blocked. If it is only slow, a round trip adds little to it.
	progressTimeout  = 500 * time.Microsecond
	maximumReplySize = 1 << 20
)

type batchStep struct {
	sessionID int
	request   [][]byte
}

// batch is a BATCH in progress. The session that completes a step starts the next one, under the
// server's mutex.
type batch[T any] struct {
	server         *server[T]
	steps          []batchStep
	replies        []byte
	replyCount     int
	abortedByID    map[int]bool
	currentSession *session[T]
	done           chan struct{}
}

func (server *server[T]) executeBatch(sender *session[T], encodedSteps []byte) []byte {
	b := &batch[T]{server: server, abortedByID: map[int]bool{}, done: make(chan struct{})}
	input := bytes.NewReader(encodedSteps)
	for reader := bufio.NewReader(input); input.Len()+reader.Buffered() > 0; {
		sessionID, err := readInteger(reader, ':', math.MaxInt32)
		var request [][]byte
		if err == nil {
			request, err = readRequest(reader)
		}
		if err != nil {
			return refuseRequest("malformed step in BATCH")
		}
		b.steps = append(b.steps, batchStep{sessionID, request})
	}
	server.mutex.Lock()
	for _, other := range server.sessionsByID {
		// Any step could unblock that statement, which must end the batch.
		if other != sender && other.pendingCount > 0 && len(b.steps) > 1 {
			b.steps = b.steps[:1]
		}
	}
	b.startStep()
	server.mutex.Unlock()
	b.awaitEnd()
	return append(append(appendInteger(nil, '*', b.replyCount+1), b.replies...), nilReply...)
}

// awaitEnd returns when the last step has replied, or one has not replied within progressTimeout.
func (b *batch[T]) awaitEnd() {
	timer := time.NewTimer(progressTimeout)
	defer timer.Stop()
	for previousCount := 0; ; timer.Reset(progressTimeout) {
		select {
		case <-b.done:
			return
		case <-timer.C:
		}
		b.server.mutex.Lock()
		if b.currentSession != nil && b.replyCount == previousCount {
			b.currentSession.batch = nil
			b.addReply([]byte("+PENDING\r\n"))
			b.endBatch()
		}
		previousCount = b.replyCount
		b.server.mutex.Unlock()
	}
}

func (b *batch[T]) startStep() {
	for b.replyCount < len(b.steps) && len(b.replies) < maximumReplySize {
		step := b.steps[b.replyCount]
		session := b.server.sessionsByID[step.sessionID]
		if session == nil || session.pendingCount > 0 {
			break
		}
		if command := string(step.request[0]); command == "BEGIN" || command == "MAINTAIN" {
			delete(b.abortedByID, session.id)
		}
		if b.abortedByID[session.id] {
			b.addReply([]byte("+SKIPPED\r\n"))
			continue
		}
		b.currentSession, session.batch = session, b
		session.pendingCount++
		session.requests <- step.request
		return
	}
	b.endBatch()
}

func (b *batch[T]) acceptReply(reply []byte) {
	b.addReply(reply)
	if isAbort(reply) {
		b.abortedByID[b.currentSession.id] = true
	} else if reply[0] == '-' {
		b.endBatch()
		return
	}
	b.startStep()
}

func (b *batch[T]) addReply(reply []byte) {
	b.replies = append(b.replies, reply...)
	b.replyCount++
}

func (b *batch[T]) endBatch() {
	b.currentSession = nil
	close(b.done)
}
