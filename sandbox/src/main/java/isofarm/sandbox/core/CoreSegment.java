package isofarm.sandbox.core;

import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.linux.ProcFiles.Mapping;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A mapping, of which the core file has the first {@code dumpedSize} bytes. */
record CoreSegment(Mapping mapping, long dumpedSize) {
  static final int PAGE_SIZE = 4096;

  /** Lists the mappings that have content, or that a file backs. */
  static List<CoreSegment> listSegments(int hostTid) {
    List<CoreSegment> segments = new ArrayList<>();
    // In smaps, the line of a mapping precedes its fields, of which VmFlags is the last.
    for (String block :
        ProcFiles.readFile(hostTid, "smaps").split("(?<=\n)(?=\\p{XDigit}+-)", -1)) {
      List<String> lines = block.lines().toList();
      Mapping mapping = ProcFiles.parseMapping(lines.get(0));
      Map<String, String> fields = new HashMap<>();
      for (String line : lines.subList(1, lines.size())) {
        String[] parts = line.split(":", 2);
        fields.put(parts[0], parts[1].strip());
      }
      CoreSegment segment = new CoreSegment(mapping, chooseDumpedSize(mapping, fields));
      if (segment.dumpedSize > 0 || hasLastingFile(mapping)) {
        segments.add(segment);
      }
    }
    return segments;
  }

  private static long chooseDumpedSize(Mapping mapping, Map<String, String> fields) {
    List<String> flags = List.of(fields.getOrDefault("VmFlags", "").split(" ", -1));
    long size = mapping.end() - mapping.start();
    boolean hasPrivatePages =
        !fields.getOrDefault("Anonymous", "").equals("0 kB")
            || !fields.getOrDefault("Swap", "").equals("0 kB");
    if (!flags.contains("rd") || flags.contains("dd") || flags.contains("io")) {
      return 0;
    } else if (!hasLastingFile(mapping)) {
      return hasPrivatePages || !mapping.fileId().endsWith(" 0") || mapping.path().equals("[vdso]")
          ? size
          : 0;
    } else if (hasPrivatePages && !mapping.isFileCode()) {
      return size;
    }
    // The first page of a binary has its build id.
    return mapping.offset() == 0 && !mapping.isShared() ? PAGE_SIZE : 0;
  }

  /** Whether {@code mapping} has a file that is neither deleted nor shared memory. */
  static boolean hasLastingFile(Mapping mapping) {
    String path = mapping.path();
    return path.startsWith("/") && !path.endsWith(" (deleted)") && !path.startsWith("/dev/");
  }

  /** Whether a page that is neither present nor swapped has only zeros. */
  boolean isPrivateAnonymous() {
    return mapping.fileId().endsWith(" 0") && !mapping.path().equals("[vdso]");
  }

  /** Returns the {@code p_flags} of its program header. */
  int getFlags() {
    String permissions = mapping.permissions();
    return (permissions.charAt(0) == 'r' ? 4 : 0)
        | (permissions.charAt(1) == 'w' ? 2 : 0)
        | (permissions.charAt(2) == 'x' ? 1 : 0);
  }
}
