package isofarm.worker.build;

/** Ends a run or a replay that may have executed other files than its build has. */
public final class ChangedFilesException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ChangedFilesException(String definitionId) {
    super("the files of " + definitionId + " have changed on this worker");
  }
}
