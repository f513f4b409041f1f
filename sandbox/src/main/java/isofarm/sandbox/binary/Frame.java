package isofarm.sandbox.binary;

/**
 * A position in the source code.
 *
 * @param function the demangled name without parameters; FILE+0xOFFSET if there is no symbol
 * @param file empty if unknown
 * @param line 0 if unknown
 * @param isLibrary whether this is code of the language's runtime or standard library
 */
public record Frame(String function, String file, int line, boolean isLibrary) {}
