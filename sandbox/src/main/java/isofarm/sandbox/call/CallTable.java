package isofarm.sandbox.call;

import static isofarm.sandbox.call.CallHandler.PASS_THROUGH;

import isofarm.sandbox.linux.Syscall;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The handler of each system call. */
final class CallTable {
  private final Map<Syscall, CallHandler> handlers = new EnumMap<>(Syscall.class);

  void addHandler(CallHandler handler, Syscall... calls) {
    for (Syscall call : calls) {
      if (handlers.put(call, handler) != null) {
        throw new IllegalStateException("system call " + call + " has two handlers");
      }
    }
  }

  /** Adds calls that are scheduling points and part of the trace, but need no emulation. */
  void addKernelCalls(Syscall... calls) {
    addHandler(thread -> PASS_THROUGH, calls);
  }

  /** Replaces the handler of {@code call} by what {@code wrapper} makes of it. */
  void wrapHandler(Syscall call, UnaryOperator<CallHandler> wrapper) {
    handlers.put(call, wrapper.apply(Objects.requireNonNull(handlers.get(call))));
  }

  @Nullable CallHandler findHandler(Syscall call) {
    return handlers.get(call);
  }
}
