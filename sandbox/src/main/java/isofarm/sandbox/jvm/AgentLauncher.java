package isofarm.sandbox.jvm;

import java.lang.instrument.Instrumentation;
import java.util.Map;
import java.util.Set;

/**
 * Runs in guests, under the restrictions of {@link JavaAgent}. It is a separate class because the
 * agent's initializer already needs sun.misc.Unsafe.
 */
public final class AgentLauncher {
  private static final String MODULES_PACKAGE = "jdk.internal.module";

  private AgentLauncher() {}

  public static void premain(String jarPath, Instrumentation instrumentation) {
    try {
      Class.forName("sun.misc.Unsafe", false, null);
    } catch (ClassNotFoundException e) {
      loadUnsupportedModule(instrumentation);
    } catch (SecurityException e) {
      return; // A security manager forbids the agent, and the application runs without sites.
    }
    JavaAgent.premain(jarPath, instrumentation);
  }

  /**
   * With --module, the JVM resolves only the modules that the application requires. The option
   * --add-modules would end the start of Java 8, and of a runtime image without jdk.unsupported.
   */
  private static void loadUnsupportedModule(Instrumentation instrumentation) {
    instrumentation.redefineModule(
        Object.class.getModule(),
        Set.of(),
        Map.of(MODULES_PACKAGE, Set.of(AgentLauncher.class.getModule())),
        Map.of(),
        Set.of(),
        Map.of());
    try {
      Class.forName(MODULES_PACKAGE + ".Modules")
          .getMethod("loadModule", String.class)
          .invoke(null, "jdk.unsupported");
    } catch (ReflectiveOperationException e) {
      // The runtime image lacks the module, so the agent adds no sites.
    }
  }
}
