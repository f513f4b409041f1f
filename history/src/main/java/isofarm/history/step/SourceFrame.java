package isofarm.history.step;

/**
 * One frame of a call stack of the target, which may be inlined into the next.
 *
 * @param function the demangled name without parameters; MODULE+0xOFFSET if there is no symbol
 * @param file the path that the compiler has recorded; empty if unknown
 * @param line 0 if unknown
 * @param isLibrary whether this is code of the language's runtime or standard library
 */
public record SourceFrame(String function, String file, int line, boolean isLibrary) {}
