package isofarm.verdict;

/**
 * The identity of a build.
 *
 * @param digest the hash of its files, command, environment and settings
 */
public record BuildId(String digest) {}
