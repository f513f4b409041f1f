package isofarm

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"
)

const (
	blockedStepDelay = 100 * time.Millisecond
	stepTimeout      = 2 * time.Second
	caseTimeout      = 30 * time.Second
)

type caseStep struct {
	line          string
	sessionName   string
	isBlocked     bool
	request       [][]byte
	recordedReply []byte
	reply         []byte
	done          chan struct{}
}

// RunCase runs a script of `isofarm export --format go` on an empty store. It returns an error if
// the anomaly recurs, a call of the store fails, or a statement never ends.
//
// With needsOrder, the anomaly needs the recorded real-time order, which a new lock wait changes.
func RunCase[T any](store Store[T], needsOrder bool, script string) error {
	steps, err := parseScript(script)
	if err != nil {
		return err
	}
	server := newServer(store)
	submitters := map[string]func(*caseStep){}
	keepsOrder := true
	for index, step := range steps {
		if submitters[step.sessionName] == nil {
			queue := make(chan *caseStep, len(steps))
			session, closeSession := server.openSession(len(steps), func(reply []byte) {
				answered := <-queue
				answered.reply = reply
				close(answered.done)
			})
			defer closeSession()
			submitters[step.sessionName] = func(next *caseStep) {
				queue <- next
				server.submitRequest(session, next.request)
			}
		}
		submitters[step.sessionName](step)
		if !step.isBlocked && !awaitSteps(steps[index:index+1], stepTimeout) {
			keepsOrder = false
		}
		// The step may have unblocked earlier ones.
		awaitSteps(steps[:index+1], blockedStepDelay)
	}
	if !awaitSteps(steps, caseTimeout) {
		return fmt.Errorf("a statement did not end within %v", caseTimeout)
	}
	return checkReplies(steps, keepsOrder || !needsOrder)
}

func awaitSteps(steps []*caseStep, timeout time.Duration) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for _, step := range steps {
		select {
		case <-step.done:
		case <-timer.C:
			return false
		}
	}
	return true
}

func checkReplies(steps []*caseStep, hasValidOrder bool) error {
	recordedCount, equalCount := 0, 0
	abortedByName := map[string]bool{}
	for _, step := range steps {
		isSkipped := abortedByName[step.sessionName] && string(step.request[0]) != "BEGIN" &&
			bytes.HasPrefix(step.reply, []byte(refusalPrefix))
		abortedByName[step.sessionName] = isSkipped || isAbort(step.reply)
		if step.reply[0] == '-' && !abortedByName[step.sessionName] {
			return fmt.Errorf("step %q failed: %s", step.line, bytes.TrimSpace(step.reply))
		}
		if step.recordedReply != nil {
			recordedCount++
			if bytes.HasPrefix(step.reply, step.recordedReply) {
				equalCount++
			}
		}
	}
	if hasValidOrder && recordedCount > 0 && equalCount == recordedCount {
		return errors.New("the anomaly recurs: every step with => gave its recorded reply")
	}
	return nil
}

func parseScript(script string) ([]*caseStep, error) {
	var steps []*caseStep
	for _, line := range strings.Split(script, "\n") {
		request, reply, hasReply := strings.Cut(line, " => ")
		words, err := decodeWords(request)
		replyWords, replyErr := decodeWords(reply)
		if err != nil || replyErr != nil || len(words) == 1 {
			return nil, fmt.Errorf("malformed step %q", line)
		} else if len(words) == 0 {
			continue
		}
		name := string(words[0])
		step := &caseStep{line: strings.TrimSpace(line), sessionName: strings.TrimSuffix(name, "*"),
			isBlocked: strings.HasSuffix(name, "*"), request: words[1:], done: make(chan struct{})}
		if hasReply {
			step.recordedReply = bytes.Join(replyWords, []byte("\r\n"))
		}
		steps = append(steps, step)
	}
	return steps, nil
}

// decodeWords decodes percent-encoded words. A lone percent sign is the empty word.
func decodeWords(text string) ([][]byte, error) {
	var words [][]byte
	for _, field := range strings.Fields(text) {
		word, err := url.PathUnescape(field)
		if err != nil && field != "%" {
			return nil, err
		}
		words = append(words, []byte(word))
	}
	return words, nil
}
