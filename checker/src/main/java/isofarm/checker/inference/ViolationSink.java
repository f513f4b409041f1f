package isofarm.checker.inference;

import isofarm.checker.graph.Dependency;

/** Receives the violations that inference finds without a graph search. */
public interface ViolationSink {
  void acceptViolation(Violation violation, int... accesses);

  /** Receives two anti-dependencies on one key, in opposite directions. */
  void acceptLostUpdate(Dependency first, Dependency second);
}
