// Serves Badger over isofarm's target protocol. Usage: badger-shim PORT DATA_DIRECTORY
package main

import (
	"log"
	"os"

	"github.com/dgraph-io/badger/v2"
	"isofarm"
)

func openStore(dataDirectory string) isofarm.Store[*badger.Txn] {
	// Small files and tables make a start take milliseconds.
	database, err := badger.Open(badger.DefaultOptions(dataDirectory).
		WithValueLogFileSize(16 << 20).WithMaxTableSize(4 << 20).WithTruncate(true).WithLoggingLevel(badger.WARNING))
	if err != nil {
		log.Fatal(err)
	}
	// Scan is omitted, because Badger detects no conflict with a key that an iterator did not return.
	return isofarm.Store[*badger.Txn]{
		Build:       "badger v2",
		Levels:      []string{"serializable"},
		HasReadOnly: true,
		AbortErrors: []error{badger.ErrConflict},
		Begin: func(options isofarm.Options) (*badger.Txn, error) {
			return database.NewTransaction(!options.ReadOnly), nil
		},
		Get:      getValue,
		Put:      (*badger.Txn).Set,
		Delete:   (*badger.Txn).Delete,
		Commit:   (*badger.Txn).Commit,
		Rollback: (*badger.Txn).Discard,
	}
}

func getValue(transaction *badger.Txn, key []byte) ([]byte, bool, error) {
	item, err := transaction.Get(key)
	if err == badger.ErrKeyNotFound {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	value, err := item.ValueCopy(nil)
	return value, true, err
}

func main() {
	log.Fatal(isofarm.Serve(openStore(os.Args[2]), os.Args[1]))
}
