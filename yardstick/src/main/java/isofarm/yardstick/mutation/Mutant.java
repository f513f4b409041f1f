package isofarm.yardstick.mutation;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * A mutation of one instruction.
 *
 * @param index the position among the instructions of {@code line} that {@code operator} accepts
 */
public record Mutant(String className, int line, Operator operator, int index) {
  record Site(MethodNode method, AbstractInsnNode instruction, Operator operator) {
    void replaceInstruction() {
      if (operator != Operator.UNLOCK) {
        replaceInstruction(instruction);
        return;
      }
      method.access &= ~Opcodes.ACC_SYNCHRONIZED;
      for (AbstractInsnNode each : method.instructions.toArray()) {
        if (Operator.isSynchronization(each)) {
          replaceInstruction(each);
        }
      }
    }

    private void replaceInstruction(AbstractInsnNode replaced) {
      method.instructions.insert(replaced, operator.buildReplacement(replaced));
      method.instructions.remove(replaced);
      method.maxStack++;
    }
  }

  private static final Pattern NAME = Pattern.compile("(h2|je)-([\\w.]+)-(\\d+)-([a-z]+)-(\\d+)");

  /** Parses ENGINE-CLASS-LINE-OPERATOR-INDEX. CLASS has _ for $, and omits the root package. */
  public static Optional<Mutant> parseName(String name) {
    Matcher match = NAME.matcher(name);
    if (!match.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        new Mutant(
            getRootPackage(match.group(1)) + match.group(2).replace('_', '$'),
            Integer.parseInt(match.group(3)),
            Operator.valueOf(match.group(4).toUpperCase(Locale.ROOT)),
            Integer.parseInt(match.group(5))));
  }

  static String getRootPackage(String engine) {
    return engine.equals("h2") ? "org.h2." : "com.sleepycat.je.";
  }

  Site findSite(ClassNode classNode) {
    int matchCount = 0;
    for (MethodNode method : classNode.methods) {
      int currentLine = 0;
      for (AbstractInsnNode instruction : method.instructions) {
        if (instruction instanceof LineNumberNode lineNumber) {
          currentLine = lineNumber.line;
        } else if (currentLine == line
            && operator.acceptsInstruction(instruction)
            && matchCount++ == index) {
          return new Site(method, instruction, operator);
        }
      }
    }
    throw new IllegalArgumentException("no instruction matches " + this);
  }
}
