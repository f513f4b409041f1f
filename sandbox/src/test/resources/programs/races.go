// One goroutine adds 1 to a counter after 10 ms and another after 50 ms. The program prints 2,
// unless the first is suspended between its load and its store.
package main

import (
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

var (
	counter int64
	mutex   sync.Mutex
	tokens  = make(chan bool, 2)
)

func storeCounter(value int64) {
	mutex.Lock()
	counter = value
	mutex.Unlock()
}

func incrementWithMutex() {
	mutex.Lock()
	value := counter
	mutex.Unlock()
	storeCounter(value + 1)
}

func incrementWithChannel() {
	value := counter
	tokens <- true
	counter = value + 1
}

func incrementWithAtomic() {
	atomic.StoreInt64(&counter, atomic.LoadInt64(&counter)+1)
}

func main() {
	increment := map[string]func(){
		"mutex": incrementWithMutex, "channel": incrementWithChannel, "atomic": incrementWithAtomic,
	}[os.Args[1]]
	for _, delay := range []time.Duration{10, 50} {
		go func(delay time.Duration) {
			time.Sleep(delay * time.Millisecond)
			increment()
		}(delay)
	}
	time.Sleep(time.Second)
	os.Stdout.WriteString(strconv.FormatInt(counter, 10) + "\n")
}
