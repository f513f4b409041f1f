package isofarm.verdict;

/**
 * An experiment that the gate needs, between any cases of two causes.
 *
 * @param build the muted build, on which it must run
 */
public record MissingMatch(BuildId build, String cause, String mutedCause) {}
