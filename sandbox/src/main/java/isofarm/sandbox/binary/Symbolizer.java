package isofarm.sandbox.binary;

import isofarm.sandbox.binary.FunctionTable.Function;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Translates the addresses of one binary to frames. Lines and inlined frames come from addr2line,
 * which reads DWARF and finds separate debug files. Without that program or without DWARF, they
 * come from the binary's symbols and Go's tables.
 */
public final class Symbolizer implements AutoCloseable {
  /** LLVM's reads more compilers' output, and large files faster. */
  private static final List<String> PROGRAMS = List.of("llvm-addr2line", "addr2line");

  private static final Pattern POSITION = Pattern.compile("(.*):(\\d{1,9})( \\(discriminator.*)?");
  private static final Pattern ADDRESS = Pattern.compile("0x[0-9a-f]+");
  private static final Pattern LIBRARY_FILE =
      Pattern.compile(".*/include/(.*/)?c\\+\\+/.*|/rustc/.*|/rust/deps/.*");
  private static final Pattern LIBRARY_FUNCTION =
      Pattern.compile("<?(std|core|alloc|__gnu_cxx)::.*|__gthread_.*|_start");

  private final Binary binary;
  private final Path file;

  /** The programs that have not been tried. */
  private final ArrayDeque<String> programs;

  private volatile @Nullable Process process;

  public Symbolizer(Binary binary, Path file) {
    this(binary, file, binary.role == CodeRole.APPLICATION ? PROGRAMS : List.of());
  }

  Symbolizer(Binary binary, Path file, List<String> programs) {
    this.binary = binary;
    this.file = file;
    this.programs = new ArrayDeque<>(programs);
  }

  /** Returns null if {@code program} is not installed. */
  private static @Nullable Process startProgram(String program, Path file) {
    ProcessBuilder builder =
        new ProcessBuilder(program, "-a", "-f", "-i", "-C", "-e", file.toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    // Otherwise it would send the build's identifier to a server.
    builder.environment().remove("DEBUGINFOD_URLS");
    try {
      return builder.start();
    } catch (IOException e) {
      return null;
    }
  }

  /** Returns at least one frame, the innermost first. */
  public List<Frame> describeAddress(int address) {
    List<Frame> frames = binary.framesByAddress.get(address);
    if (frames == null) {
      frames = resolveAddress(address);
      binary.framesByAddress.put(address, frames);
    }
    return frames;
  }

  List<Frame> resolveAddress(int address) {
    while (process == null && !programs.isEmpty()) {
      process = startProgram(programs.remove(), file);
    }
    Process program = process;
    List<Frame> frames = program == null ? List.of() : queryProgram(program, address);
    return frames.isEmpty() ? List.of(describeByTables(address)) : frames;
  }

  /** Returns no frame unless DWARF covers {@code address}. */
  private List<Frame> queryProgram(Process program, int address) {
    try {
      // The answer for the address 0, which has three lines, marks the end.
      Writer input = program.outputWriter(StandardCharsets.UTF_8);
      input.append("0x").append(Integer.toHexString(address)).append("\n0x0\n").flush();
      BufferedReader output = program.inputReader(StandardCharsets.UTF_8);
      while (!isAddress(readLine(output), address)) {
        // This skips the answer for the previous marker.
      }
      List<Frame> frames = new ArrayList<>();
      for (String name = readLine(output); !isAddress(name, 0); name = readLine(output)) {
        Matcher position = POSITION.matcher(readLine(output));
        if (!name.equals("??")) {
          frames.add(
              position.matches() && !position.group(1).equals("??")
                  ? createFrame(
                      address, name, position.group(1), Integer.parseInt(position.group(2)))
                  : createFrame(address, name, "", 0));
        }
      }
      return frames.stream().anyMatch(frame -> frame.line() > 0) ? List.copyOf(frames) : List.of();
    } catch (IOException e) {
      close();
      return List.of();
    }
  }

  private static boolean isAddress(String line, int address) {
    return ADDRESS.matcher(line).matches() && Long.decode(line) == address;
  }

  private static String readLine(BufferedReader output) throws IOException {
    String line = output.readLine();
    if (line == null) {
      throw new IOException("addr2line has exited");
    }
    return line;
  }

  private Frame describeByTables(int address) {
    Function function = binary.findFunction(address);
    String name = function == null ? "" : binary.getName(function);
    if (function == null || name.isEmpty()) {
      String offset = binary.fileName + "+0x" + Integer.toHexString(address);
      return new Frame(offset, "", 0, binary.role != CodeRole.APPLICATION);
    }
    return function.table() instanceof GoTable table
        ? createFrame(
            address, name, table.findFile(function, address), table.findLine(function, address))
        : createFrame(address, name, "", 0);
  }

  private Frame createFrame(int address, String name, String file, int line) {
    CodeAddress code = binary.getCodeAddress(address);
    if (code.isGo()) {
      return new Frame(name, file, line, CodeRole.classifyGoFunction(name) != CodeRole.APPLICATION);
    }
    String function = FunctionNames.simplifyName(name);
    return new Frame(
        function,
        file,
        line,
        code.role() != CodeRole.APPLICATION
            || LIBRARY_FILE.matcher(file).matches()
            || LIBRARY_FUNCTION.matcher(function).matches());
  }

  @Override
  public void close() {
    Process program = process;
    if (program != null) {
      program.destroy();
      process = null;
    }
  }
}
