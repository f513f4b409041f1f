package isofarm.sandbox.jvm;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.ACC_VOLATILE;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import isofarm.sandbox.schedule.Choices;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Finds the sites of one class. The result depends on nothing but its bytes. */
final class SiteInserter {
  /** The agent's name in guests, whose class path may contain this module. */
  static final String AGENT_CLASS = "isofarm/agent/JavaAgent";

  static final Pattern LIBRARY_CLASS =
      Pattern.compile(
          "\\[.*|(javax?|jdk|sun|com/sun|kotlin|scala|clojure|io/netty|picocli|org/slf4j"
              + "|ch/qos/logback|org/apache/log(4j|ging)|com/fasterxml|com/google/protobuf)/.*");

  /** Includes the interfaces whose implementation is often concurrent. */
  private static final Pattern SYNCHRONIZING_CLASS =
      Pattern.compile(
          "java/util/concurrent/(?!TimeUnit|ThreadLocalRandom).*|java/util/(Navigable|Sorted)?(Map|Set)"
              + "|java/util/(Queue|Deque)|java/nio/channels/\\w*File\\w*|java/io/\\w*File\\w*"
              + "|java/nio/file/Files|java/lang/invoke/VarHandle|(sun|jdk/internal)/misc/Unsafe");

  private static final Pattern MUTABLE_CLASS =
      Pattern.compile("java/util/(\\w*(Map|Set|List|Queue|Deque|Iterator|Collection)|Map\\$Entry)");

  private final ClassNode node = new ClassNode();
  private final int checksum;
  private final Map<String, Integer> flagsByMember = new HashMap<>();
  private final List<JavaSite> sites = new ArrayList<>();
  private final Set<String> synchronizingMembers = new TreeSet<>();
  private final Set<String> assignedFields = new TreeSet<>();

  private SiteInserter(int checksum) {
    this.checksum = checksum;
  }

  /** A library's class stays as it is, and so does one that ASM cannot read or write. */
  static InstrumentedClass insertSites(byte[] original, int checksum) {
    try {
      ClassReader reader = new ClassReader(original);
      if (!LIBRARY_CLASS.matcher(reader.getClassName()).matches()) {
        InstrumentedClass result = new SiteInserter(checksum).instrumentClass(reader);
        if (result.bytes.length <= original.length * JavaAgent.MAX_GROWTH) {
          return result;
        }
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      // The version is too new, or a method has grown beyond 64 KiB.
    }
    return new InstrumentedClass("", "", List.of(), Set.of(), List.of(), Set.of(), new byte[0]);
  }

  private InstrumentedClass instrumentClass(ClassReader reader) {
    reader.accept(node, 0);
    node.fields.forEach(field -> addMember(field.name + field.desc, field.access, ACC_VOLATILE));
    node.methods.forEach(
        method -> addMember(method.name + method.desc, method.access, ACC_SYNCHRONIZED));
    node.methods.stream()
        .filter(method -> !method.name.equals("<clinit>"))
        .forEach(this::instrumentMethod);
    ClassWriter writer = new ClassWriter(reader, 0);
    node.accept(writer);
    return new InstrumentedClass(
        getClassName(),
        HexFormat.of().toHexDigits(checksum),
        sites,
        synchronizingMembers,
        node.fields.stream()
            .filter(field -> (field.access & (ACC_FINAL | ACC_VOLATILE)) == 0)
            .map(field -> field.name + field.desc)
            .toList(),
        assignedFields,
        sites.isEmpty() ? new byte[0] : writer.toByteArray());
  }

  private String getClassName() {
    return JavaSite.escapeName(node.name.replace('/', '.'));
  }

  private void addMember(String member, int flags, int synchronizingFlag) {
    flagsByMember.put(member, flags);
    if ((flags & synchronizingFlag) != 0) {
      synchronizingMembers.add(member);
    }
  }

  private void instrumentMethod(MethodNode method) {
    int line = 0;
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      JavaSite.Type type = null;
      String member = "";
      if (instruction instanceof LineNumberNode number) {
        line = number.line;
      } else if (instruction.getOpcode() == MONITORENTER) {
        type = JavaSite.Type.SYNCHRONIZATION;
      } else if (instruction instanceof FieldInsnNode field) {
        member = field.name + field.desc;
        type = classifyField(method, field, member);
      } else if (instruction instanceof MethodInsnNode call) {
        member = call.name + call.desc;
        type = classifyCall(call, member);
      }
      if (type != null) {
        int id = (int) Choices.combineKeys(checksum, sites.size()) | Integer.MIN_VALUE;
        String file = Objects.requireNonNullElse(node.sourceFile, "");
        String location =
            JavaSite.formatLocation(
                getClassName(),
                HexFormat.of().toHexDigits(checksum),
                method.name,
                file,
                line,
                sites.size());
        sites.add(new JavaSite(id, location, type, member));
        method.instructions.insertBefore(instruction, new LdcInsnNode(id));
        method.instructions.insertBefore(
            instruction, new MethodInsnNode(INVOKESTATIC, AGENT_CLASS, "reachSite", "(I)V"));
      }
    }
    method.maxStack++;
  }

  private JavaSite.@Nullable Type classifyField(
      MethodNode method, FieldInsnNode field, String member) {
    boolean isOwn = field.owner.equals(node.name);
    if (LIBRARY_CLASS.matcher(field.owner).matches()
        || (isOwn && (flagsByMember.getOrDefault(member, 0) & ACC_FINAL) != 0)
        || (isOwn && field.getOpcode() == PUTFIELD && method.name.equals("<init>"))) {
      return null;
    }
    if (field.getOpcode() == PUTFIELD || field.getOpcode() == PUTSTATIC) {
      assignedFields.add(member);
    }
    return JavaSite.Type.MEMBER;
  }

  /** A synchronized method locks before its first instruction, so its callers have the site. */
  private JavaSite.@Nullable Type classifyCall(MethodInsnNode call, String member) {
    if (call.name.equals("<init>")) {
      return null;
    } else if (call.owner.startsWith("java/util/concurrent/locks/")) {
      return switch (call.name) {
        case "lock", "lockInterruptibly" -> JavaSite.Type.LOCK;
        case "unlock" -> JavaSite.Type.UNLOCK;
        default -> call.desc.endsWith("Lock;") ? null : JavaSite.Type.SYNCHRONIZATION;
      };
    } else if (SYNCHRONIZING_CLASS.matcher(call.owner).matches()) {
      return JavaSite.Type.SYNCHRONIZATION;
    } else if (LIBRARY_CLASS.matcher(call.owner).matches()) {
      return call.getOpcode() != INVOKESTATIC && MUTABLE_CLASS.matcher(call.owner).matches()
          ? JavaSite.Type.ACCESS
          : null;
    }
    Integer flags = call.owner.equals(node.name) ? flagsByMember.get(member) : null;
    return flags == null || (flags & (ACC_SYNCHRONIZED | ACC_ABSTRACT)) != 0
        ? JavaSite.Type.MEMBER
        : null;
  }
}
