package isofarm

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"strings"
)

const (
	maximumWordCount = 16
	maximumWordSize  = 64 << 20
)

var (
	okReply  = []byte("+OK\r\n")
	nilReply = []byte("$-1\r\n")
)

// readInteger reads a line that has prefix and then an integer from 0 to limit.
func readInteger(reader *bufio.Reader, prefix byte, limit int) (int, error) {
	line, err := reader.ReadSlice('\n')
	if err != nil {
		return 0, err
	}
	value, err := strconv.Atoi(strings.TrimSuffix(string(line[1:]), "\r\n"))
	if err != nil || line[0] != prefix || value < 0 || value > limit {
		return 0, fmt.Errorf("expected %c and an integer up to %d, got %q", prefix, limit, line)
	}
	return value, nil
}

// readRequest returns at least one word, of which the first is in upper case.
func readRequest(reader *bufio.Reader) ([][]byte, error) {
	wordCount, err := readInteger(reader, '*', maximumWordCount)
	if err != nil {
		return nil, err
	} else if wordCount == 0 {
		return nil, fmt.Errorf("the request is empty")
	}
	words := make([][]byte, wordCount)
	for index := range words {
		size, err := readInteger(reader, '$', maximumWordSize)
		if err != nil {
			return nil, err
		}
		word := make([]byte, size+2)
		if _, err := io.ReadFull(reader, word); err != nil {
			return nil, err
		}
		words[index] = word[:size:size]
	}
	words[0] = []byte(strings.ToUpper(string(words[0])))
	return words, nil
}

func appendInteger(reply []byte, prefix byte, value int) []byte {
	return append(strconv.AppendInt(append(reply, prefix), int64(value), 10), "\r\n"...)
}

func appendBulk(reply, value []byte) []byte {
	return append(append(appendInteger(reply, '$', len(value)), value...), "\r\n"...)
}

func encodeNames(names []string) []byte {
	reply := appendInteger(nil, '*', len(names))
	for _, name := range names {
		reply = appendBulk(reply, []byte(name))
	}
	return reply
}

// refuseRequest returns the reply to a request that is invalid, and so never reaches the store.
func refuseRequest(cause string) []byte {
	return []byte(refusalPrefix + cause + "\r\n")
}

const refusalPrefix = "-ERR invalid request: "
