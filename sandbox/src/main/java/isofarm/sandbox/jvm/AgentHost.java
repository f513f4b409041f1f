package isofarm.sandbox.jvm;

import isofarm.sandbox.binary.Frame;
import isofarm.sandbox.guest.GuestThread;
import isofarm.sandbox.guest.SharedPage;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.linux.Registers;
import isofarm.sandbox.namespace.PrivateMounts;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.jar.JarFile;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.commons.SimpleRemapper;

/** The supervisor's side of {@link JavaAgent}. */
public final class AgentHost {
  /** The guest path of the agent. */
  public static final Path JAR = PrivateMounts.SUPERVISOR_DIRECTORY.resolve("agent.jar");

  /** Every class loader must leave the packages java.* to the boot loader, even one of OSGi. */
  static final String BOOT_COPY_NAME = "java.isofarm.JavaAgent";

  private static final String BOOT_COPY_CLASS = BOOT_COPY_NAME.replace('.', '/');
  private static final String LAUNCHER_CLASS = "isofarm/agent/AgentLauncher";
  private static final String VARIABLE = "JAVA_TOOL_OPTIONS";
  private static final String OPTION = "-javaagent:" + JAR + "=" + JAR;

  /** A program can inherit the option that its parent JVM got instead of {@link #OPTION}. */
  private static final Pattern ANY_OPTION =
      Pattern.compile(
          Stream.concat(Stream.of(OPTION), Stream.of(BasePatch.values()).map(BasePatch::getOption))
              .map(option -> Pattern.quote(padOption(option)))
              .collect(Collectors.joining("|")));

  private static final Pattern VARIABLE_WITH_OPTION =
      Pattern.compile("(^|\\x00)" + VARIABLE + "=[^\\x00]*(" + ANY_OPTION + ")");

  private static final int MAX_LAUNCHER_BYTES = 1 << 16;
  private static final int VERSION_OFFSET = 7;
  private static final int JAVA_8_VERSION = 52;

  private AgentHost() {}

  /** Returns {@code environment} with the option that makes every JVM load the agent. */
  public static Map<String, String> addOption(Map<String, String> environment) {
    Map<String, String> result = new TreeMap<>(environment);
    result.merge(VARIABLE, OPTION, (existing, added) -> existing + " " + added);
    return result;
  }

  /** Writes equal bytes on every machine. */
  public static void writeJar(Path hostPath) throws IOException {
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(hostPath))) {
      String manifest = "Premain-Class: " + LAUNCHER_CLASS.replace('/', '.') + "\n";
      writeEntry(output, JarFile.MANIFEST_NAME, manifest.getBytes(StandardCharsets.UTF_8));
      for (String name : List.of(SiteInserter.AGENT_CLASS, BOOT_COPY_CLASS)) {
        writeClass(
            output,
            JavaAgent.class,
            name,
            Map.of(Type.getInternalName(Unsafe.class), "sun/misc/Unsafe"));
      }
      writeClass(
          output,
          AgentLauncher.class,
          LAUNCHER_CLASS,
          Map.of(Type.getInternalName(JavaAgent.class), SiteInserter.AGENT_CLASS));
    }
  }

  /** Writes {@code source} as {@code name}, and renames the classes to which it refers. */
  private static void writeClass(
      ZipOutputStream output, Class<?> source, String name, Map<String, String> referenceNames)
      throws IOException {
    Map<String, String> newNames = new TreeMap<>(referenceNames);
    newNames.put(Type.getInternalName(source), name);
    writeEntry(output, name + ".class", readGuestClass(source, newNames));
  }

  /** Returns {@code source} as a class of Java 8, with the {@code newNames} of a remapper. */
  static byte[] readGuestClass(Class<?> source, Map<String, String> newNames) throws IOException {
    try (InputStream input =
        Objects.requireNonNull(source.getResourceAsStream(source.getSimpleName() + ".class"))) {
      byte[] bytes = renameClasses(input.readAllBytes(), newNames, ClassReader.SKIP_DEBUG);
      bytes[VERSION_OFFSET] = JAVA_8_VERSION;
      return bytes;
    }
  }

  private static byte[] renameClasses(byte[] bytes, Map<String, String> newNames, int readerFlags) {
    ClassWriter writer = new ClassWriter(0);
    Remapper remapper = new SimpleRemapper(Opcodes.ASM9, newNames);
    new ClassReader(bytes).accept(new ClassRemapper(writer, remapper), readerFlags);
    return writer.toByteArray();
  }

  static void writeEntry(ZipOutputStream output, String name, byte[] bytes) throws IOException {
    CRC32 checksum = new CRC32();
    checksum.update(bytes);
    ZipEntry entry = new ZipEntry(name);
    entry.setMethod(ZipEntry.STORED);
    entry.setSize(bytes.length);
    entry.setCrc(checksum.getValue());
    entry.setTimeLocal(LocalDateTime.of(2000, 1, 1, 0, 0));
    output.putNextEntry(entry);
    output.write(bytes);
  }

  /**
   * After execve, replaces isofarm's option in the environment by the one with which the program's
   * Java runtime gets the agent, or by spaces if that could not start with any.
   *
   * @param detectsOtherLaunchers whether a program with another name than java may get the option
   */
  public static void prepareProgram(GuestThread thread, boolean detectsOtherLaunchers) {
    thread.process.hasPatchedJavaBase = false;
    int hostTid = thread.tracee.hostTid;
    try {
      Path program = Files.readSymbolicLink(ProcFiles.getPath(hostTid, "exe"));
      Path file = ProcFiles.getPath(hostTid, "root" + program.resolveSibling("../release"));
      boolean hasRelease = Files.isRegularFile(file);
      boolean isLauncher =
          program.endsWith("java")
              || (hasRelease
                  && detectsOtherLaunchers
                  && hasLauncherCode(ProcFiles.getPath(hostTid, "exe")));
      if (isLauncher || hasRelease) {
        setOption(
            thread,
            hasRelease ? Files.readString(file, StandardCharsets.ISO_8859_1) : "",
            isLauncher && thread.process.node.usesAgent);
      } else if (detectsOtherLaunchers && thread.process.node.usesAgent) {
        // A program can overwrite its initial environment later, to set its title.
        thread.process.lacksJavaOption = !hasVariableWithOption(hostTid);
      }
    } catch (IOException e) {
      // An unreadable file lists no modules.
    }
  }

  /** The tools of a JDK call the same function, each with its own name in place of java. */
  private static boolean hasLauncherCode(Path program) {
    try (InputStream input = Files.newInputStream(program)) {
      String code = new String(input.readNBytes(MAX_LAUNCHER_BYTES), StandardCharsets.ISO_8859_1);
      return code.contains("JLI_Launch") && code.contains("\0java\0");
    } catch (IOException e) {
      return false; // A program can be executable without being readable.
    }
  }

  /**
   * @param restoresOption whether the option becomes an argument if a start script has removed it
   *     from the environment. A JVM would print a restored variable before its own output.
   */
  private static void setOption(GuestThread thread, String release, boolean restoresOption)
      throws IOException {
    int hostTid = thread.tracee.hostTid;
    String arguments = ProcFiles.readFile(hostTid, "cmdline");
    String option =
        prepareOption(thread, release, arguments + ArgumentFiles.readOptions(hostTid, arguments));
    // The launcher can execute itself again, and a JVM can pass its arguments to a child.
    boolean hasOption = hasVariableWithOption(hostTid) || containsOption(arguments);
    replaceOption(thread, padOption(option));
    // Since Java 24, the agent causes a warning that would precede the version.
    boolean printsVersion =
        arguments.endsWith("\0-version\0") || arguments.endsWith("\0--version\0");
    if (restoresOption && !hasOption && !option.isEmpty() && !printsVersion) {
      InitialStack.insertArgument(thread, option);
    }
  }

  /**
   * Returns the option with which a JVM gets the agent, or "" for none, and writes its file.
   *
   * @param arguments the options of the JVM that are not in its environment
   */
  static String prepareOption(GuestThread thread, String release, String arguments)
      throws IOException {
    int hostTid = thread.tracee.hostTid;
    String environment = ProcFiles.readFile(hostTid, "environ");
    BasePatch patch =
        BasePatch.selectPatch(release, arguments + ANY_OPTION.matcher(environment).replaceAll(""));
    boolean lacksAgent = release.contains("MODULES=") && !release.contains("java.instrument");
    if (patch != null) {
      Path jar = ProcFiles.getPath(hostTid, "root" + patch.jar);
      if (!Files.exists(jar)) {
        patch.writeJar(jar);
      }
    }
    thread.process.hasPatchedJavaBase =
        patch != null || arguments.contains(BasePatch.OPTION_PREFIX);
    return patch != null ? patch.getOption() : lacksAgent ? "" : OPTION;
  }

  static boolean containsOption(String arguments) {
    return arguments.contains(OPTION) || arguments.contains(BasePatch.OPTION_PREFIX);
  }

  private static boolean hasVariableWithOption(int hostTid) {
    return VARIABLE_WITH_OPTION.matcher(ProcFiles.readFile(hostTid, "environ")).find();
  }

  /** Returns at most the first 4096 bytes of the C string at {@code address}. */
  static String readText(GuestThread thread, long address) {
    return StandardCharsets.ISO_8859_1
        .decode(thread.memory.readAvailableBytes(address, 4096))
        .toString()
        .split("\0", 2)[0];
  }

  private static void replaceOption(GuestThread thread, String option) {
    long stack = thread.tracee.registers.getValue(Registers.RSP);
    long cursor = stack + Long.BYTES * (thread.memory.readLong(stack) + 2);
    for (; thread.memory.readLong(cursor) != 0; cursor += Long.BYTES) {
      long variable = thread.memory.readLong(cursor);
      Matcher matcher = ANY_OPTION.matcher(readText(thread, variable));
      if (matcher.find()) {
        thread.memory.writeBytes(
            variable + matcher.start(), option.getBytes(StandardCharsets.UTF_8));
      }
    }
  }

  private static String padOption(String option) {
    return option + " ".repeat(OPTION.length() - option.length());
  }

  /** Returns the callers that {@code thread} has recorded for the site at which it has stopped. */
  public static List<Frame> takeCallers(SharedPage page, GuestThread thread) {
    long record = page.requestCallers();
    if (record <= SharedPage.NO_CALLERS) {
      return List.of();
    }
    byte[] text = new byte[thread.memory.readInt(record)];
    thread.memory.readBytes(record + Integer.BYTES, text, 0, text.length);
    return new String(text, StandardCharsets.UTF_8)
        .lines()
        .map(line -> line.split("\t", -1))
        .filter(fields -> fields.length == 4)
        .map(
            fields ->
                JavaSite.createFrame(
                    JavaSite.escapeName(fields[0]),
                    JavaSite.escapeName(fields[1]),
                    JavaSite.escapeName(fields[2]),
                    Math.max(0, Integer.parseInt(fields[3]))))
        .toList();
  }

  /** Answers the request that {@code thread} has made since its last stop, if there is one. */
  public static @Nullable InstrumentedClass answerRequest(SharedPage page, GuestThread thread) {
    long request = page.takeAgentRequest();
    if (request == 0 || thread.hasExited()) {
      return null;
    }
    byte[] original = new byte[thread.memory.readInt(request)];
    thread.memory.readBytes(request + JavaAgent.REQUEST_HEADER_SIZE, original, 0, original.length);
    InstrumentedClass result = InstrumentedClass.instrumentClass(original);
    byte[] bytes = result.bytes;
    boolean isPatched = thread.process.hasPatchedJavaBase;
    if (bytes.length > 0
        && (isPatched
            || thread.memory.readInt(request + Integer.BYTES) == JavaAgent.PENDING_FOR_BOOT_COPY)) {
      String agentClass = isPatched ? BasePatch.AGENT_CLASS : BOOT_COPY_CLASS;
      bytes = renameClasses(bytes, Map.of(SiteInserter.AGENT_CLASS, agentClass), 0);
      // The request has no room for more.
      bytes = bytes.length <= original.length * JavaAgent.MAX_GROWTH ? bytes : new byte[0];
    }
    thread.memory.writeBytes(request + JavaAgent.REQUEST_HEADER_SIZE, bytes);
    thread.memory.writeInt(request + Integer.BYTES, bytes.length);
    return result;
  }
}
