package isofarm.yardstick.mutation;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.ClassNode;

/** Loads its own copy of H2, JE and their adapters, with mutants applied. */
public final class MutatingClassLoader extends URLClassLoader {
  private final Map<String, byte[]> mutatedClasses = new HashMap<>();

  /** Throws {@link IllegalArgumentException} if one of {@code mutants} matches no instruction. */
  public MutatingClassLoader(List<Mutant> mutants) throws IOException {
    super(new URL[0], MutatingClassLoader.class.getClassLoader());
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      addURL(new File(entry).toURI().toURL());
    }
    for (Mutant mutant : mutants) {
      if (!mutatedClasses.containsKey(mutant.className())) {
        mutatedClasses.put(mutant.className(), mutateClass(mutant.className(), mutants));
      }
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("org.h2.")
        && !name.startsWith("com.sleepycat.")
        && !name.startsWith("isofarm.yardstick.embedded.")) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      }
      byte[] code = mutatedClasses.get(name);
      return code == null ? findClass(name) : defineClass(name, code, 0, code.length);
    }
  }

  private byte[] mutateClass(String className, List<Mutant> mutants) throws IOException {
    var classNode = new ClassNode();
    try (InputStream input = getResourceAsStream(className.replace('.', '/') + ".class")) {
      new ClassReader(input).accept(classNode, 0);
    }
    // All sites are found first, because a replacement can shift the indexes on its line.
    var sites = new ArrayList<Mutant.Site>();
    for (Mutant mutant : mutants) {
      if (mutant.className().equals(className)) {
        sites.add(mutant.findSite(classNode));
      }
    }
    for (Mutant.Site site : sites) {
      site.replaceInstruction();
    }
    var writer = new ClassWriter(0);
    classNode.accept(writer);
    return writer.toByteArray();
  }
}
