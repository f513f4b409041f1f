package isofarm.yardstick.mutation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InnerClassNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodNode;

/** Names every mutant of H2's transaction layer, and of JE's locks, cursors and undo. */
public final class MutantEnumerator {
  private static final Map<String, List<String>> CLASS_NAMES =
      Map.of(
          "h2",
          Stream.of(
                  "CommitDecisionMaker",
                  "RollbackDecisionMaker",
                  "Transaction",
                  "TransactionMap",
                  "TransactionStore",
                  "TxDecisionMaker")
              .map(name -> "mvstore.tx." + name)
              .toList(),
          "je",
          List.of(
              "Cursor",
              "dbi.CursorImpl",
              "txn.LockImpl",
              "txn.LockManager",
              "txn.ThinLockImpl",
              "txn.Txn",
              "txn.WriteLockInfo"));

  /** A removed lock has no effect on the sequential schedules of the screening. */
  private static final Set<Operator> OPERATORS = EnumSet.complementOf(EnumSet.of(Operator.UNLOCK));

  private MutantEnumerator() {}

  public static List<String> listMutantNames(String engine) throws IOException {
    List<String> classNames = CLASS_NAMES.get(engine);
    if (classNames == null) {
      throw new IllegalArgumentException("engine must be h2 or je, but is " + engine);
    }
    var names = new ArrayList<String>();
    for (String className : classNames) {
      ClassNode outerClass = readClass(Mutant.getRootPackage(engine) + className);
      addMutantNames(engine, outerClass, names);
      for (InnerClassNode innerClass : outerClass.innerClasses) {
        if (innerClass.name.startsWith(outerClass.name + "$")) {
          addMutantNames(engine, readClass(innerClass.name), names);
        }
      }
    }
    return names;
  }

  private static ClassNode readClass(String className) throws IOException {
    var classNode = new ClassNode();
    new ClassReader(className).accept(classNode, 0);
    return classNode;
  }

  private static void addMutantNames(String engine, ClassNode classNode, List<String> names) {
    String className =
        classNode
            .name
            .substring(Mutant.getRootPackage(engine).length())
            .replace('/', '.')
            .replace('$', '_');
    Map<String, Integer> siteCounts = new HashMap<>();
    for (MethodNode method : classNode.methods) {
      int line = 0;
      for (AbstractInsnNode instruction : method.instructions) {
        if (instruction instanceof LineNumberNode lineNumber) {
          line = lineNumber.line;
        }
        for (Operator operator : OPERATORS) {
          if (operator.acceptsInstruction(instruction)) {
            String prefix =
                "%s-%s-%s-%s-"
                    .formatted(engine, className, line, operator.name().toLowerCase(Locale.ROOT));
            names.add(prefix + (siteCounts.merge(prefix, 1, Integer::sum) - 1));
          }
        }
      }
    }
  }
}
