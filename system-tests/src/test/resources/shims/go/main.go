// A multi-version store. STORE_MODE is snapshot, lost-update (no conflict check) or locking.
package main

import (
	"fmt"
	"log"
	"math"
	"os"
	"sort"
	"sync"

	"isofarm"
)

// version has a nil value for a delete.
type version struct {
	timestamp int
	value     []byte
}

type transaction struct {
	snapshot   int
	writes     map[string][]byte
	savepoints map[string]map[string][]byte
}

var (
	mode                         = os.Getenv("STORE_MODE")
	storeMutex, transactionMutex sync.Mutex
	versionsByKey                = map[string][]version{}
	lastTimestamp                int
)

func (t *transaction) getValue(key []byte) ([]byte, bool, error) {
	storeMutex.Lock()
	defer storeMutex.Unlock()
	value, isOwn := t.writes[string(key)]
	for _, each := range versionsByKey[string(key)] {
		if !isOwn && each.timestamp <= t.snapshot {
			value = each.value
		}
	}
	return value, value != nil, nil
}

func (t *transaction) checkConflict(key string) error {
	versions := versionsByKey[key]
	if mode == "snapshot" && len(versions) > 0 && versions[len(versions)-1].timestamp > t.snapshot {
		return fmt.Errorf("key %q: %w", key, isofarm.ErrAborted)
	}
	return nil
}

func (t *transaction) putValue(key, value []byte) error {
	storeMutex.Lock()
	defer storeMutex.Unlock()
	t.writes[string(key)] = value
	if versionsByKey[string(key)] == nil {
		versionsByKey[string(key)] = []version{}
	}
	return t.checkConflict(string(key))
}

func (t *transaction) scanRange(start, end []byte, reverse bool, limit int, visit func(key, value []byte)) error {
	var keys []string
	storeMutex.Lock()
	for key := range versionsByKey {
		if key >= string(start) && key < string(end) {
			keys = append(keys, key)
		}
	}
	storeMutex.Unlock()
	sort.Slice(keys, func(first, second int) bool { return keys[first] < keys[second] != reverse })
	for _, key := range keys {
		if value, exists, _ := t.getValue([]byte(key)); exists && limit > 0 {
			visit([]byte(key), value)
			limit--
		}
	}
	return nil
}

func copyWrites(writes map[string][]byte) map[string][]byte {
	copied := map[string][]byte{}
	for key, value := range writes {
		copied[key] = value
	}
	return copied
}

func (t *transaction) commitTransaction() error {
	defer t.endTransaction()
	storeMutex.Lock()
	defer storeMutex.Unlock()
	for key := range t.writes {
		if err := t.checkConflict(key); err != nil {
			return err
		}
	}
	lastTimestamp++
	for key, value := range t.writes {
		versionsByKey[key] = append(versionsByKey[key], version{lastTimestamp, value})
	}
	return nil
}

func (t *transaction) endTransaction() {
	if mode == "locking" {
		transactionMutex.Unlock()
	}
}

func openStore(string) isofarm.Store[*transaction] {
	return isofarm.Store[*transaction]{
		Build:        mode,
		Levels:       []string{"snapshot-isolation", "read-committed"},
		HasReadOnly:  true,
		HasLockWaits: mode == "locking",
		Begin: func(isofarm.Options) (*transaction, error) {
			if mode == "locking" {
				transactionMutex.Lock()
			}
			storeMutex.Lock()
			defer storeMutex.Unlock()
			return &transaction{lastTimestamp, map[string][]byte{}, map[string]map[string][]byte{}}, nil
		},
		Get:          (*transaction).getValue,
		GetForUpdate: (*transaction).getValue,
		Put:          (*transaction).putValue,
		Delete:       func(t *transaction, key []byte) error { return t.putValue(key, nil) },
		Append: func(t *transaction, key, suffix []byte) error {
			prefix, _, _ := t.getValue(key)
			return t.putValue(key, append(append([]byte{}, prefix...), suffix...))
		},
		Scan: func(t *transaction, start, end []byte, visit func(key, value []byte)) error {
			return t.scanRange(start, end, false, math.MaxInt, visit)
		},
		ScanReverse: func(t *transaction, start, end []byte, visit func(key, value []byte)) error {
			return t.scanRange(start, end, true, math.MaxInt, visit)
		},
		ScanLimit: (*transaction).scanRange,
		DeleteRange: func(t *transaction, start, end []byte) error {
			return t.scanRange(start, end, false, math.MaxInt, func(key, _ []byte) { t.writes[string(key)] = nil })
		},
		Savepoint: func(t *transaction, name string) error {
			t.savepoints[name] = copyWrites(t.writes)
			return nil
		},
		RollbackTo: func(t *transaction, name string) error {
			if t.savepoints[name] == nil {
				return fmt.Errorf("no savepoint %q", name)
			}
			t.writes = copyWrites(t.savepoints[name])
			return nil
		},
		PutIf: func(t *transaction, key, expected, value []byte) (bool, error) {
			if current, exists, _ := t.getValue(key); !exists || string(current) != string(expected) {
				return false, nil
			}
			return true, t.putValue(key, value)
		},
		Commit:   (*transaction).commitTransaction,
		Rollback: (*transaction).endTransaction,
		Reset: func() error {
			storeMutex.Lock()
			defer storeMutex.Unlock()
			versionsByKey = map[string][]version{}
			return nil
		},
		Tasks: map[string]func() error{"compact": func() error { return nil }},
	}
}

func main() {
	log.Fatal(isofarm.Serve(openStore(""), os.Args[1]))
}
