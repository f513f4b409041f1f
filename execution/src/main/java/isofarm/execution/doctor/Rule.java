package isofarm.execution.doctor;

/** A rule of the target protocol and the script that checks it. */
record Rule(String text, Script script) {
  /** Throws if the target breaks the rule. */
  @FunctionalInterface
  interface Script {
    void runScript(ScriptClient client) throws RuleViolation, InterruptedException;
  }
}
