package isofarm.checker.inference;

import isofarm.checker.graph.Dependency;

/** Receives the violations that inference finds without a graph search. */
public interface ViolationSink {
  void acceptViolation(Violation violation, int... accesses);

  /** Receives a cycle of two edges: a lost update, or a stale nil read. */
  void acceptShortCycle(Dependency first, Dependency second);
}
