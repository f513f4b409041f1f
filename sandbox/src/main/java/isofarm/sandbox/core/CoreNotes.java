package isofarm.sandbox.core;

import static isofarm.sandbox.core.CoreSegment.PAGE_SIZE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.sandbox.linux.Libc;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.linux.ProcFiles.Mapping;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Encodes the PT_NOTE segment of a core file, as fs/binfmt_elf.c of Linux does. */
final class CoreNotes {
  private static final int NT_PRSTATUS = 1;
  private static final int NT_PRFPREG = 2;
  private static final int NT_PRPSINFO = 3;
  private static final int NT_AUXV = 6;
  private static final int NT_FILE = 0x46494c45;
  private static final int SIGSTOP = 19;

  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  private CoreNotes() {}

  /** {@code filesByPath} has the file in which a debugger finds each mapped path. */
  static byte[] encodeNotes(
      int hostTid,
      int pid,
      List<CoreThread> threads,
      List<Mapping> fileMappings,
      Map<String, Path> filesByPath) {
    CoreNotes notes = new CoreNotes();
    notes.addNote(NT_PRPSINFO, encodeProcess(hostTid, pid));
    notes.addNote(
        NT_AUXV, ByteBuffer.wrap(ProcFiles.readFile(hostTid, "auxv").getBytes(ISO_8859_1)));
    notes.addNote(NT_FILE, encodeFiles(fileMappings, filesByPath));
    for (CoreThread thread : threads) {
      notes.addNote(NT_PRSTATUS, encodeThread(thread));
      notes.addNote(NT_PRFPREG, thread.floatRegisters());
    }
    return notes.output.toByteArray();
  }

  private void addNote(int type, ByteBuffer content) {
    int size = content.capacity();
    ByteBuffer note = Libc.createStructure(20 + (size + 3 & -4));
    note.putInt(5).putInt(size).putInt(type).put("CORE".getBytes(ISO_8859_1));
    output.writeBytes(Libc.getBytes(note.put(20, content, 0, size)));
  }

  /** Returns a struct elf_prpsinfo. */
  private static ByteBuffer encodeProcess(int hostTid, int pid) {
    byte[] name = ProcFiles.readFile(hostTid, "comm").strip().getBytes(ISO_8859_1);
    byte[] command = ProcFiles.readFile(hostTid, "cmdline").replace('\0', ' ').getBytes(ISO_8859_1);
    return Libc.createStructure(136)
        .put(1, (byte) 'T')
        .putInt(24, pid)
        .put(40, name, 0, Math.min(name.length, 15))
        .put(56, command, 0, Math.min(command.length, 79));
  }

  /** Returns a struct elf_prstatus. Without a signal, lldb takes a thread for running. */
  private static ByteBuffer encodeThread(CoreThread thread) {
    return Libc.createStructure(336)
        .putInt(0, SIGSTOP)
        .putShort(12, (short) SIGSTOP)
        .putInt(32, thread.tid())
        .put(112, thread.registers(), 0, CoreThread.REGISTERS_SIZE)
        .putInt(328, 1);
  }

  private static ByteBuffer encodeFiles(List<Mapping> mappings, Map<String, Path> filesByPath) {
    ByteArrayOutputStream names = new ByteArrayOutputStream();
    for (Mapping mapping : mappings) {
      names.writeBytes((filesByPath.get(mapping.path()) + "\0").getBytes(UTF_8));
    }
    ByteBuffer table = Libc.createStructure(16 + 24 * mappings.size() + names.size());
    table.putLong(mappings.size()).putLong(PAGE_SIZE);
    for (Mapping mapping : mappings) {
      table.putLong(mapping.start()).putLong(mapping.end()).putLong(mapping.offset() / PAGE_SIZE);
    }
    return table.put(names.toByteArray());
  }
}
