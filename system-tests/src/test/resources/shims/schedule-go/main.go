// A store whose replies show the order of its calls; see ShimScheduleIT.
// Usage: store TIMEOUT_MILLIS SCRIPT
package main

import (
	"context"
	"log"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"isofarm"
)

var eventCount, openCount atomic.Int32

func getValue(_ context.Context, key []byte) ([]byte, bool, error) {
	if string(key) == "abort" {
		return nil, false, isofarm.ErrAborted
	} else if string(key) == "slow" {
		for start := time.Now(); time.Since(start) < 300*time.Millisecond; {
		}
		for event := eventCount.Add(1); eventCount.Load() == event; {
			time.Sleep(20 * time.Millisecond)
		}
		time.Sleep(300 * time.Millisecond)
	}
	return []byte(strconv.Itoa(int(eventCount.Add(1)))), true, nil
}

func putValue(transaction context.Context, _, _ []byte) error {
	for openCount.Load() > 1 && transaction.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return transaction.Err()
}

func main() {
	store := isofarm.Store[context.Context]{
		Levels:       []string{"serializable"},
		HasLockWaits: true,
		Begin:        func(options isofarm.Options) (context.Context, error) { openCount.Add(1); return options.Context, nil },
		Get:          getValue,
		Put:          putValue,
		Commit:       func(context.Context) error { openCount.Add(-1); return nil },
		Rollback:     func(context.Context) { openCount.Add(-1) },
	}
	timeoutMillis, _ := strconv.Atoi(os.Args[1])
	if err := isofarm.RunCase(store, false, timeoutMillis, os.Args[2]); err != nil {
		log.Fatal(err)
	}
}
