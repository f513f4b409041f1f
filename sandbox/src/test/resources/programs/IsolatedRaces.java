import java.io.IOException;
import java.io.InputStream;

/** Runs Races in a class loader that, like one of OSGi, delegates only the packages java.*. */
public class IsolatedRaces extends ClassLoader {
  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolves)
      throws ClassNotFoundException {
    Class<?> loaded = name.startsWith("java.") ? super.loadClass(name, false) : findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    } else if (!name.startsWith("Races")) {
      throw new ClassNotFoundException(name);
    }
    try (InputStream input = getSystemResourceAsStream(name + ".class")) {
      byte[] bytes = input.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  public static void main(String[] arguments) throws Exception {
    Class<?> races = new IsolatedRaces().loadClass("Races");
    races.getMethod("main", String[].class).invoke(null, (Object) arguments);
  }
}
