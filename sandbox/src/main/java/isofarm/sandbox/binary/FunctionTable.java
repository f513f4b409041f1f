package isofarm.sandbox.binary;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table that bounds and unwinds functions. */
interface FunctionTable {
  /** {@code entryOffset} is the offset of the function's entry in {@code table}. */
  record Function(int start, int end, FunctionTable table, int entryOffset) {}

  List<Function> listFunctions();

  /** Returns null for the outermost frame, and for one that no {@link UnwindRule} describes. */
  @Nullable UnwindRule findRule(Function function, int address);
}
