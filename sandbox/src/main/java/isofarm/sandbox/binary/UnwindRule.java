package isofarm.sandbox.binary;

/**
 * Finds the caller's frame. Its stack pointer is rsp or rbp plus {@code offset}, and the return
 * address is the word below that.
 *
 * @param savedRbpOffset where the caller's rbp is, relative to its stack pointer; 0 if unchanged
 */
public record UnwindRule(boolean isRelativeToRbp, int offset, int savedRbpOffset) {}
