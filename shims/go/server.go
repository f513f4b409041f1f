package isofarm

import (
	"bufio"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const rollbackTimeout = 5 * time.Second

type server[T any] struct {
	store     Store[T]
	openCount atomic.Int32

	mutex        sync.Mutex
	sessionsByID map[int]*session[T]
	lastID       int
}

// Serve listens on port at 127.0.0.1, and returns only if that or an accept fails.
func Serve[T any](store Store[T], port string) error {
	listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", port))
	if err != nil {
		return err
	}
	defer listener.Close()
	server := newServer(store)
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go server.serveConnection(connection)
	}
}

func newServer[T any](store Store[T]) *server[T] {
	return &server[T]{store: store, sessionsByID: map[int]*session[T]{}}
}

// serveConnection only reads, so that it notices a disconnect while a statement is blocked.
func (server *server[T]) serveConnection(connection net.Conn) {
	defer connection.Close()
	// The reader sees a failed connection too.
	session, closeSession := server.openSession(1, func(reply []byte) { _, _ = connection.Write(reply) })
	defer closeSession()
	reader := bufio.NewReader(connection)
	for {
		request, err := readRequest(reader)
		if err != nil {
			return
		}
		server.submitRequest(session, request)
	}
}

// openSession starts a session that queues up to capacity requests, and returns how to close it.
func (server *server[T]) openSession(capacity int, sendReply func([]byte)) (*session[T], func()) {
	sessionContext, cancel := context.WithCancel(context.Background())
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.lastID++
	opened := &session[T]{id: server.lastID, server: server, context: sessionContext, requests: make(chan [][]byte, capacity)}
	server.sessionsByID[opened.id] = opened
	go opened.runRequests(sendReply)
	return opened, func() {
		cancel()
		server.mutex.Lock()
		defer server.mutex.Unlock()
		delete(server.sessionsByID, opened.id)
		close(opened.requests)
	}
}

func (server *server[T]) submitRequest(session *session[T], request [][]byte) {
	server.mutex.Lock()
	session.pendingCount++
	server.mutex.Unlock()
	session.requests <- request
}

// completeRequest returns whether a batch took the reply.
func (server *server[T]) completeRequest(session *session[T], reply []byte) bool {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	session.pendingCount--
	batch := session.batch
	if batch != nil {
		session.batch = nil
		batch.acceptReply(reply)
	}
	return batch != nil
}

// awaitRollbacks waits for the sessions whose connections were closed just before a RESET.
func (server *server[T]) awaitRollbacks() bool {
	for start := time.Now(); server.openCount.Load() > 0; time.Sleep(progressTimeout) {
		if time.Since(start) > rollbackTimeout {
			return false
		}
	}
	return true
}
