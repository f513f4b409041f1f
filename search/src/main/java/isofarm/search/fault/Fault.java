package isofarm.search.fault;

import isofarm.history.step.Action;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The steps of one fault.
 *
 * @param node the node that counts toward {@code max_faulty_nodes}
 * @param changes the steps that follow the interrupted commits
 */
record Fault(
    int node, Effect effect, List<Action> starts, List<Action> changes, List<Action> ends) {
  /** Creates a fault with one step at each end. */
  Fault(int node, Effect effect, Action.FaultStart start) {
    this(node, effect, List.of(start), List.of(), List.of(start.createEnd()));
  }

  /** Returns whether this is one kill that keeps the page cache and has no output count. */
  boolean isPlainKill() {
    return starts.equals(List.of(new Action.Kill(node)));
  }

  static Set<String> listSubjects(List<Fault> faults) {
    return faults.stream()
        .flatMap(fault -> Stream.concat(fault.changes().stream(), fault.ends().stream()))
        .map(Action::formatSubject)
        .collect(Collectors.toSet());
  }

  /** What a fault does to its node, in ascending order of severity. */
  enum Effect {
    /** The node still exchanges some messages with its peers. */
    DEGRADED,
    /** Clients reach the node, but its peers do not hear from it. */
    ISOLATED,
    /** Requests to the node wait until the fault ends. */
    SUSPENDED,
    /** The node has no process, and its connections are closed. */
    DOWN
  }
}
