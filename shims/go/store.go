// Package isofarm serves a transactional key-value store over isofarm's target protocol.
//
// Describe the store in a [Store] and pass it to [Serve]. The package supplies framing, a goroutine
// for each session, rollback on disconnect, and batches. [RunCase] runs an exported regression test.
package isofarm

import (
	"context"
	"errors"
	"fmt"
	"strings"
)

// ErrAborted, or an error that wraps it, says that a conflict, a deadlock or a lock timeout ended the
// transaction. It must not commit afterwards.
var ErrAborted = errors.New("conflict")

// ErrNotPrimary aborts a transaction that only the primary serves. isofarm then looks for that node.
var ErrNotPrimary = errors.New("NOTPRIMARY")

// Options are the arguments of BEGIN.
type Options struct {
	Level    string
	ReadOnly bool
	// Context is cancelled when the client disconnects. A lock wait without a timeout must end then.
	Context context.Context
}

// Store describes a database whose transactions have type T. A nil function omits its feature.
//
// One goroutine makes all calls of a transaction, and the store may keep the slices that it gets.
// An error other than an abort is reported as a failure of the target, or as an unknown outcome if
// Commit returns it. Never retry a transaction.
type Store[T any] struct {
	// Build identifies the database's version.
	Build string
	// Levels lists the supported isolation levels, such as "serializable".
	Levels []string
	// HasReadOnly says that Begin accepts Options.ReadOnly.
	HasReadOnly bool
	// HasLockWaits says that a call can wait for another transaction. A parked goroutine then counts
	// as blocked.
	HasLockWaits bool
	// AbortErrors are the database's own errors that mean ErrAborted.
	AbortErrors []error

	Begin func(Options) (T, error)
	Get   func(transaction T, key []byte) (value []byte, exists bool, err error)
	Put   func(transaction T, key, value []byte) error
	// Commit ends the transaction, whatever it returns. Rollback ends every other one.
	Commit   func(transaction T) error
	Rollback func(transaction T)

	Delete       func(transaction T, key []byte) error
	Append       func(transaction T, key, suffix []byte) error
	GetForUpdate func(transaction T, key []byte) (value []byte, exists bool, err error)
	// Scan visits the keys from start up to but excluding end, in order. visit copies its arguments.
	Scan func(transaction T, start, end []byte, visit func(key, value []byte)) error
	// ScanReverse is Scan from the greatest key down.
	ScanReverse func(transaction T, start, end []byte, visit func(key, value []byte)) error
	// ScanLimit visits the first limit rows of Scan or, with reverse, of ScanReverse.
	ScanLimit func(transaction T, start, end []byte, reverse bool, limit int, visit func(key, value []byte)) error
	// DeleteRange deletes the keys from start up to but excluding end. It needs Delete.
	DeleteRange func(transaction T, start, end []byte) error
	Savepoint   func(transaction T, name string) error
	// RollbackTo undoes the writes since the savepoint, which remains, and discards later savepoints.
	RollbackTo func(transaction T, name string) error
	// PutIf writes value if the key exists with the value expected.
	PutIf func(transaction T, key, expected, value []byte) (isWritten bool, err error)
	// Reset removes all keys, while no transaction is open.
	Reset func() error
	// Tasks are background tasks by name, such as a compaction. Each runs to its end.
	Tasks map[string]func() error
}

func (store *Store[T]) listFeatures() []string {
	var features []string
	for _, feature := range []struct {
		name        string
		isSupported bool
	}{
		{"batch", !store.HasLockWaits},
		{"waits", store.HasLockWaits},
		{"read-only", store.HasReadOnly},
		{"delete", store.Delete != nil},
		{"append", store.Append != nil},
		{"lock", store.GetForUpdate != nil},
		{"scan", store.Scan != nil},
		{"reverse-scan", store.ScanReverse != nil},
		{"scan-limit", store.ScanLimit != nil},
		{"delete-range", store.DeleteRange != nil},
		{"savepoint", store.hasSavepoints()},
		{"conditional-put", store.PutIf != nil},
		{"reset", store.Reset != nil},
		{"maintain", len(store.Tasks) > 0},
	} {
		if feature.isSupported {
			features = append(features, feature.name)
		}
	}
	return features
}

func (store *Store[T]) hasSavepoints() bool {
	return store.Savepoint != nil && store.RollbackTo != nil
}

// formatError returns the reply to a call that returned err. errorClass is ERR or UNKNOWN.
func (store *Store[T]) formatError(err error, errorClass string) []byte {
	for _, abortError := range append([]error{ErrAborted, ErrNotPrimary}, store.AbortErrors...) {
		if errors.Is(err, abortError) {
			// The full message may have addresses and identifiers, which differ between replays.
			errorClass, err = "ABORTED", abortError
			break
		}
	}
	message := strings.NewReplacer("\r", " ", "\n", " ").Replace(err.Error())
	return fmt.Appendf(nil, "-%s %s\r\n", errorClass, message)
}
