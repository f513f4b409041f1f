package isofarm

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"time"
)

const (
	// Without HasLockWaits, a statement counts as blocked after this time.
	blockedStepDelay = 100 * time.Millisecond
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
	// isCancelled says that the session was closed before the reply, to end a deadlock.
	isCancelled bool
}

// RunCase runs a script of `isofarm export --format go` on an empty store. It returns an error if
// the anomaly recurs, a call of the store fails, or a statement never ends.
//
// With needsOrder, the anomaly needs the recorded real-time order, which a new lock wait changes. A
// step without an asterisk counts as blocked after timeoutMillis.
func RunCase[T any](store Store[T], needsOrder bool, timeoutMillis int, script string) error {
	steps, err := parseScript(script)
	if err != nil {
		return err
	}
	timeout := time.Duration(timeoutMillis) * time.Millisecond
	server := newServer(store)
	sessionsByName := map[string]*caseSession{}
	keepsOrder := true
	for index, step := range steps {
		session := sessionsByName[step.sessionName]
		if session == nil {
			session = server.openCaseSession(len(steps))
			sessionsByName[step.sessionName] = session
			defer session.closeSession()
		}
		isOverdue := session.overdueStep != nil && !session.overdueStep.hasReply()
		session.submitStep(step)
		if isOverdue || (!step.isBlocked && !awaitSteps(steps[index:index+1], timeout)) {
			session.overdueStep, keepsOrder = step, false
		}
		server.awaitQuiescence(steps[:index+1], timeout)
	}
	// A store may leave a deadlock to its clients.
	for index, name := range listWaiters(steps) {
		if index > 0 {
			for _, step := range steps {
				step.isCancelled = step.isCancelled || (step.sessionName == name && !step.hasReply())
			}
			sessionsByName[name].closeSession()
		}
	}
	if !awaitSteps(steps, caseTimeout) {
		return fmt.Errorf("a statement did not end within %v", caseTimeout)
	}
	return checkReplies(steps, keepsOrder || !needsOrder)
}

type caseSession struct {
	submitStep   func(*caseStep)
	closeSession func()
	// overdueStep is the latest step that blocked although the recorded one did not.
	overdueStep *caseStep
}

func (server *server[T]) openCaseSession(capacity int) *caseSession {
	queue := make(chan *caseStep, capacity)
	session, closeSession := server.openSession(capacity, func(reply []byte) {
		answered := <-queue
		answered.reply = reply
		close(answered.done)
	})
	var once sync.Once
	return &caseSession{
		submitStep: func(step *caseStep) {
			queue <- step
			server.submitRequest(session, step.request)
		},
		closeSession: func() { once.Do(closeSession) },
	}
}

func (step *caseStep) hasReply() bool {
	select {
	case <-step.done:
		return true
	default:
		return false
	}
}

// listWaiters returns the names of the sessions that have a step without a reply.
func listWaiters(steps []*caseStep) []string {
	var names []string
	isListed := map[string]bool{}
	for _, step := range steps {
		if !step.hasReply() && !isListed[step.sessionName] {
			names, isListed[step.sessionName] = append(names, step.sessionName), true
		}
	}
	return names
}

// awaitQuiescence returns when each of steps has replied or is blocked, or after timeout.
func (server *server[T]) awaitQuiescence(steps []*caseStep, timeout time.Duration) {
	if !server.store.HasLockWaits {
		awaitSteps(steps, blockedStepDelay)
		return
	}
	for start := time.Now(); time.Since(start) < timeout; time.Sleep(progressTimeout) {
		count := len(listWaiters(steps))
		if count == 0 || bytes.HasPrefix(server.listWaits(), appendInteger(nil, '*', 2*count)) {
			return
		}
	}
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
		reply := step.reply
		if step.isCancelled {
			reply = []byte("-CLOSED")
		}
		// The library refuses the remaining statements of an aborted transaction.
		isAborted := isAbort(reply) || (abortedByName[step.sessionName] && string(step.request[0]) != "BEGIN")
		abortedByName[step.sessionName] = isAborted
		isSkipped := isAborted && bytes.HasPrefix(reply, []byte(refusalPrefix))
		if reply[0] == '-' && !isAbort(reply) && !isSkipped && !step.isCancelled {
			return fmt.Errorf("step %q failed: %s", step.line, bytes.TrimSpace(reply))
		}
		if step.recordedReply != nil {
			recordedCount++
			if bytes.HasPrefix(reply, step.recordedReply) {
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
