package isofarm.sandbox.binary;

import org.jspecify.annotations.Nullable;

/**
 * What a stack frame needs to know about a byte of code.
 *
 * @param rule null if the caller cannot be found
 */
public record CodeAddress(
    Binary binary, int address, CodeRole role, boolean isGo, @Nullable UnwindRule rule) {}
