package isofarm.sandbox;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The actions of a caller on one sandbox. */
@FunctionalInterface
public interface Script<T extends @Nullable Object> {
  T run(Sandbox sandbox) throws IOException, InterruptedException;
}
