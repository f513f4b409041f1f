package isofarm

import (
	"bytes"
	"runtime"
	"sync/atomic"
	"time"
)

// The runtime cannot tell a lock wait in C code from other work there, so such a call counts as
// blocked after this time.
const foreignCallTimeout = 20 * time.Millisecond

var processStart = time.Now()

type goroutineMonitor struct {
	// header starts the goroutine's entry in a stack dump. It is set before the first request.
	header []byte
	// requestStart is the time since processStart, or 0 between requests.
	requestStart atomic.Int64
}

func (monitor *goroutineMonitor) monitorCurrentGoroutine() {
	dump := make([]byte, 64)
	runtime.Stack(dump, false)
	monitor.header = dump[:bytes.IndexByte(dump, '[')+1]
}

// listWaits returns the reply to WAITS. The runtime makes a waiter runnable inside the call that
// releases its lock, so the list is never stale. No session has identifier 0, the unknown holder.
func (server *server[T]) listWaits() []byte {
	startsBySession := map[*session[T]]int64{}
	server.mutex.Lock()
	for _, session := range server.sessionsByID {
		if start := session.monitor.requestStart.Load(); start != 0 {
			startsBySession[session] = start
		}
	}
	server.mutex.Unlock()
	dump := dumpGoroutines()
	var waits []byte
	waiterCount := 0
	for session, start := range startsBySession {
		_, state, _ := bytes.Cut(dump, session.monitor.header)
		isActive := bytes.HasPrefix(state, []byte("runn")) ||
			(bytes.HasPrefix(state, []byte("syscall")) && time.Since(processStart)-time.Duration(start) < foreignCallTimeout)
		if !isActive && session.monitor.requestStart.Load() == start {
			waits = appendInteger(appendInteger(waits, ':', session.id), ':', 0)
			waiterCount++
		}
	}
	return append(appendInteger(nil, '*', 2*waiterCount), waits...)
}

func dumpGoroutines() []byte {
	for capacity := 2048 * runtime.NumGoroutine(); ; capacity *= 2 {
		dump := make([]byte, capacity)
		if size := runtime.Stack(dump, true); size < capacity {
			return dump[:size]
		}
	}
}
