package isofarm.execution;

/** How a control changes the suspensions of its schedule. */
public enum SuspensionTiming {
  /** Each ends before a timeout or a watchdog can notice it. */
  SHORT,

  /** Each lasts until the step that resumes its thread, however late that is. */
  EXTENDED,

  /**
   * Like {@link #EXTENDED}, but the nodes are paused while they sleep with a suspended thread.
   * Their timeouts then expire, but their periodic work runs only once.
   */
  FROZEN
}
