package isofarm

import (
	"bytes"
	"context"
	"sort"
	"strconv"
	"time"
)

// session executes the requests of one connection. Only its own goroutine calls its methods.
type session[T any] struct {
	id       int
	server   *server[T]
	context  context.Context
	requests chan [][]byte

	transaction T
	isOpen      bool
	isReadOnly  bool

	monitor goroutineMonitor

	// The server's mutex guards these.
	pendingCount int
	batch        *batch[T]
}

// runRequests executes requests until their channel is closed, and then rolls back.
func (s *session[T]) runRequests(sendReply func([]byte)) {
	s.monitor.monitorCurrentGoroutine()
	for request := range s.requests {
		s.monitor.requestStart.Store(int64(time.Since(processStart)))
		reply := s.executeRequest(request)
		s.monitor.requestStart.Store(0)
		if !s.server.completeRequest(s, reply) {
			sendReply(reply)
		}
	}
	s.rollBackTransaction()
}

func (s *session[T]) executeRequest(request [][]byte) []byte {
	store := &s.server.store
	command, arguments := string(request[0]), request[1:]
	switch count := len(arguments); {
	case command == "PING" && count == 0:
		return []byte("+PONG\r\n")
	case command == "BUILD" && count == 0:
		return appendBulk(nil, []byte(store.Build))
	case command == "FEATURES" && count == 0:
		return encodeNames(store.listFeatures())
	case command == "SESSION" && count == 0:
		return appendInteger(nil, ':', s.id)
	case command == "TASKS" && count == 0:
		names := make([]string, 0, len(store.Tasks))
		for name := range store.Tasks {
			names = append(names, name)
		}
		sort.Strings(names)
		return encodeNames(names)
	case command == "WAITS" && count == 0:
		return s.server.listWaits()
	case command == "BATCH" && count == 1:
		return s.server.executeBatch(s, arguments[0])
	case command == "ROLLBACK" && count == 0:
		s.rollBackTransaction()
		return okReply
	case s.isOpen:
		return s.executeStatement(command, arguments)
	case command == "BEGIN" && (count == 1 || count == 2):
		return s.beginTransaction(arguments)
	case command == "MAINTAIN" && count == 1 && store.Tasks[string(arguments[0])] != nil:
		return s.formatResult(okReply, store.Tasks[string(arguments[0])]())
	case command == "RESET" && count == 0 && store.Reset != nil:
		if !s.server.awaitRollbacks() {
			return refuseRequest("RESET while a transaction is open")
		}
		return s.formatResult(okReply, store.Reset())
	}
	return refuseRequest("unknown command, wrong arguments, or no open transaction")
}

func (s *session[T]) beginTransaction(arguments [][]byte) []byte {
	store := &s.server.store
	options := Options{Level: string(arguments[0]), ReadOnly: len(arguments) == 2, Context: s.context}
	if options.ReadOnly && !(store.HasReadOnly && string(arguments[1]) == "read-only") {
		return refuseRequest("unsupported option of BEGIN")
	}
	for _, level := range store.Levels {
		if level == options.Level {
			s.server.openCount.Add(1)
			transaction, err := store.Begin(options)
			if err != nil {
				s.server.openCount.Add(-1)
				return store.formatError(err, "ERR")
			}
			s.transaction, s.isOpen, s.isReadOnly = transaction, true, options.ReadOnly
			return okReply
		}
	}
	return refuseRequest("unsupported isolation level")
}

func (s *session[T]) executeStatement(command string, arguments [][]byte) []byte {
	store := &s.server.store
	switch count := len(arguments); {
	case command == "COMMIT" && count == 0:
		err := store.Commit(s.transaction)
		s.endTransaction()
		if err != nil {
			return store.formatError(err, "UNKNOWN")
		}
		return okReply
	case command == "GET" && count == 1:
		return s.formatValue(store.Get(s.transaction, arguments[0]))
	case command == "SCAN" && count >= 2 && store.Scan != nil:
		return s.scanRange(arguments[0], arguments[1], arguments[2:])
	case command == "SAVEPOINT" && count == 1 && store.hasSavepoints():
		return s.formatResult(okReply, store.Savepoint(s.transaction, string(arguments[0])))
	case command == "ROLLBACKTO" && count == 1 && store.hasSavepoints():
		return s.formatResult(okReply, store.RollbackTo(s.transaction, string(arguments[0])))
	case s.isReadOnly:
		return refuseRequest("only reads are valid in a read-only transaction")
	case command == "GETFORUPDATE" && count == 1 && store.GetForUpdate != nil:
		return s.formatValue(store.GetForUpdate(s.transaction, arguments[0]))
	case command == "PUT" && count == 2:
		return s.formatResult(okReply, store.Put(s.transaction, arguments[0], arguments[1]))
	case command == "APPEND" && count == 2 && store.Append != nil:
		return s.formatResult(okReply, store.Append(s.transaction, arguments[0], arguments[1]))
	case command == "DELETE" && count == 1 && store.Delete != nil:
		return s.formatResult(okReply, store.Delete(s.transaction, arguments[0]))
	case command == "DELETERANGE" && count == 2 && store.DeleteRange != nil:
		if bytes.Compare(arguments[0], arguments[1]) >= 0 {
			return okReply
		}
		return s.formatResult(okReply, store.DeleteRange(s.transaction, arguments[0], arguments[1]))
	case command == "PUTIF" && count == 3 && store.PutIf != nil:
		isWritten, err := store.PutIf(s.transaction, arguments[0], arguments[1], arguments[2])
		if isWritten {
			return s.formatResult([]byte(":1\r\n"), err)
		}
		return s.formatResult([]byte(":0\r\n"), err)
	}
	return refuseRequest("unknown command, wrong arguments, or a transaction is open")
}

func (s *session[T]) scanRange(start, end []byte, options [][]byte) []byte {
	store := &s.server.store
	reverse := len(options) > 0 && bytes.EqualFold(options[0], []byte("REVERSE")) && store.ScanReverse != nil
	if reverse {
		options = options[1:]
	}
	limit := 0
	if len(options) == 2 && bytes.EqualFold(options[0], []byte("LIMIT")) && store.ScanLimit != nil {
		limit, _ = strconv.Atoi(string(options[1]))
	}
	if len(options) > 0 && limit <= 0 {
		return refuseRequest("unsupported option of SCAN")
	}
	var rows []byte
	var err error
	rowCount := 0
	visit := func(key, value []byte) {
		rows = appendBulk(appendBulk(rows, key), value)
		rowCount++
	}
	switch {
	case bytes.Compare(start, end) >= 0:
	case limit > 0:
		err = store.ScanLimit(s.transaction, start, end, reverse, limit, visit)
	case reverse:
		err = store.ScanReverse(s.transaction, start, end, visit)
	default:
		err = store.Scan(s.transaction, start, end, visit)
	}
	return s.formatResult(append(appendInteger(nil, '*', 2*rowCount), rows...), err)
}

func (s *session[T]) formatValue(value []byte, exists bool, err error) []byte {
	if !exists {
		return s.formatResult(nilReply, err)
	}
	return s.formatResult(appendBulk(nil, value), err)
}

// formatResult returns successReply if err is nil. An abort rolls the transaction back.
func (s *session[T]) formatResult(successReply []byte, err error) []byte {
	if err == nil {
		return successReply
	}
	reply := s.server.store.formatError(err, "ERR")
	if isAbort(reply) {
		s.rollBackTransaction()
	}
	return reply
}

func isAbort(reply []byte) bool {
	return bytes.HasPrefix(reply, []byte("-ABORTED"))
}

func (s *session[T]) rollBackTransaction() {
	if s.isOpen {
		s.server.store.Rollback(s.transaction)
		s.endTransaction()
	}
}

func (s *session[T]) endTransaction() {
	var none T
	s.transaction, s.isOpen = none, false
	s.server.openCount.Add(-1)
}
