// Usage: store DEFECT NUMBER
package main

import (
	"fmt"
	"log"
	"os"
	"strconv"
	"sync"
	"time"
)

type Txn struct {
	writes []int
	parent *Txn
}

func assertTrue(condition bool) {
	if !condition {
		log.Panic("assertion failed")
	}
}

func (txn *Txn) modify(index int)  { txn.writes[index]++ }
func (txn *Txn) get(index int) int { return txn.parent.writes[index] }
func (txn *Txn) commit()           { assertTrue(txn.parent != nil) }
func (txn *Txn) discard()          { assertTrue(txn.parent != nil) }

func main() {
	number, _ := strconv.Atoi(os.Args[2])
	txn := &Txn{writes: make([]int, number)}
	switch os.Args[1] {
	case "index":
		txn.modify(2 * number)
	case "nil":
		txn.get(number)
	case "commit":
		txn.commit()
	case "discard":
		txn.discard()
	case "rethrown":
		defer func() { panic(recover()) }()
		txn.modify(2 * number)
	case "value":
		panic(fmt.Errorf("key k%d has version %d at %p", number, number*1000, txn))
	case "unlock":
		new(sync.Mutex).Unlock()
	case "race":
		go func() {
			time.Sleep(time.Duration(number) * time.Millisecond)
			txn.modify(0)
		}()
		time.Sleep(50 * time.Millisecond)
		(&Txn{parent: txn}).get(0)
		time.Sleep(200 * time.Millisecond)
	}
}
