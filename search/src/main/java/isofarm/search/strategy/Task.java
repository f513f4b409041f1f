package isofarm.search.strategy;

import isofarm.search.workload.Statement;

/** A program in execution, as a strategy sees it. */
public interface Task {
  Statement getNextStatement();

  /** Returns the number of statements left, including the next. */
  int countRemainingStatements();

  double getPriority();

  void setPriority(double priority);

  /** Lets {@code stepCount} steps pass first, unless no other task can run. */
  void suspendTask(int stepCount);
}
