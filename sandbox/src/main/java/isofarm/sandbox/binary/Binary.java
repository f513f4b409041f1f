package isofarm.sandbox.binary;

import isofarm.sandbox.binary.FunctionTable.Function;
import isofarm.sandbox.code.ElfFile;
import isofarm.sandbox.code.Instruction;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The code of one program or library. It holds copies, so the file may change or disappear. */
public final class Binary {
  /** A checksum of the code, which identifies it whatever the name of its file. */
  public final int id;

  public final String fileName;
  public final CodeRole role;
  public final int codeAddress;
  public final int codeFileOffset;
  public final int codeSize;

  /** Followed by padding, so that decoding stays within it. */
  final ByteBuffer code;

  /** Sorted and disjoint. */
  final List<Function> functions = new ArrayList<>();

  final Map<Integer, List<Frame>> framesByAddress = new ConcurrentHashMap<>();
  private final int[] functionStarts;
  private final SymbolTable symbols;
  private final @Nullable GoTable goTable;
  private final Map<Site.Type, int[]> siteAddresses = new ConcurrentHashMap<>();
  private final Map<Integer, Site> sites = new ConcurrentHashMap<>();
  private final Map<Integer, CodeAddress> codeAddresses = new ConcurrentHashMap<>();

  private @Nullable AccessProfile accessProfile;

  Binary(int id, String fileName, ElfFile file, ElfFile.Section text) {
    this.id = id;
    this.fileName = fileName;
    role = CodeRole.classifyFile(fileName);
    codeAddress = (int) text.address();
    codeFileOffset = text.offset();
    codeSize = text.size();
    code = ByteBuffer.allocate(codeSize + 2 * Instruction.MAX_LENGTH).order(file.bytes.order());
    code.put(0, file.bytes, codeFileOffset, codeSize);
    symbols = new SymbolTable(file);
    goTable = GoTable.readTable(file, text, symbols);

    List<Function> entries = new ArrayList<>(goTable == null ? List.of() : goTable.listFunctions());
    ElfFile.Section frames = file.findSection("\\.eh_frame");
    if (frames != null) {
      entries.addAll(new CallFrameTable(file, frames).listFunctions());
    }
    entries.sort(Comparator.comparingInt(Function::start));
    int end = codeAddress;
    for (Function function : entries) {
      if (function.start() >= end && function.end() <= codeAddress + codeSize) {
        functions.add(function);
        end = function.end();
      }
    }
    functionStarts = functions.stream().mapToInt(Function::start).toArray();
  }

  public boolean isGo() {
    return goTable != null;
  }

  /** Returns the addresses in ascending order. The caller must not change them. */
  public int[] listSites(Site.Type type) {
    return siteAddresses.computeIfAbsent(type, unused -> new SiteFinder(this, type).findSites());
  }

  /** Finds only the sites of the types that {@link #listSites} has been called for. */
  public @Nullable Site findSite(int address) {
    Site site = sites.get(address);
    return site != null ? site : sites.computeIfAbsent(address, this::createSite);
  }

  private @Nullable Site createSite(int address) {
    for (Map.Entry<Site.Type, int[]> entry : siteAddresses.entrySet()) {
      int index = Arrays.binarySearch(entry.getValue(), address);
      if (index >= 0) {
        return new Site(
            this,
            entry.getKey(),
            index,
            address,
            getName(Objects.requireNonNull(findFunction(address))));
      }
    }
    return null;
  }

  public synchronized AccessProfile getAccessProfile() {
    if (accessProfile == null) {
      accessProfile = new AccessProfile(listSites(Site.Type.ACCESS).length);
    }
    return accessProfile;
  }

  public byte getCodeByte(int address) {
    return code.get(address - codeAddress);
  }

  public CodeAddress getCodeAddress(int address) {
    CodeAddress known = codeAddresses.get(address);
    return known != null ? known : codeAddresses.computeIfAbsent(address, this::createCodeAddress);
  }

  private CodeAddress createCodeAddress(int address) {
    Function function = findFunction(address);
    return function == null
        ? new CodeAddress(this, address, role, false, null)
        : new CodeAddress(
            this,
            address,
            getRole(function),
            function.table() instanceof GoTable,
            findRule(function, address));
  }

  static @Nullable UnwindRule findRule(Function function, int address) {
    try {
      return function.table().findRule(function, address);
    } catch (IndexOutOfBoundsException
        | BufferUnderflowException
        | IllegalArgumentException
        | NoSuchElementException e) {
      // A malformed entry ends the stack.
      return null;
    }
  }

  @Nullable Function findFunction(int address) {
    int index = Arrays.binarySearch(functionStarts, address);
    index = index >= 0 ? index : -index - 2;
    return index >= 0 && address < functions.get(index).end() ? functions.get(index) : null;
  }

  /** Returns the mangled name, or "". */
  String getName(Function function) {
    return function.table() instanceof GoTable table
        ? table.getName(function)
        : symbols.findName(function.start());
  }

  CodeRole getRole(Function function) {
    if (function.table() instanceof GoTable) {
      return CodeRole.classifyGoFunction(getName(function));
    }
    // An interceptor stands between the application and the locks and calls of the C library.
    return symbols.isInterceptor(function.start())
        ? CodeRole.LIBRARY
        : CodeRole.classifyFunction(getName(function), role, symbols::hasFunction);
  }
}
