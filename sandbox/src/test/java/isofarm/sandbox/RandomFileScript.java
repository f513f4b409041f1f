package isofarm.sandbox;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Seeded operations of operations.c on three files, and their effects on a {@link FileOracle}. */
final class RandomFileScript {
  private static final int PAGE_SIZE = 4096;
  private static final int MAX_OFFSET = 6 * PAGE_SIZE;

  /** The names by which operations.c knows the descriptors. The last is an O_TMPFILE. */
  static final List<String> HANDLES = List.of("f", "g", "h");

  /**
   * {@code change} always applies, and {@code sync} if the operation succeeds.
   *
   * @param fileIndex -1 for an operation that applies to every file
   */
  private record Operation(
      String text, int fileIndex, Consumer<FileOracle> change, Consumer<FileOracle> sync) {}

  private final Random random;
  private final List<Operation> operations = new ArrayList<>();
  private final List<FileOracle> files = createOracles();
  private int mappedIndex = -1;
  private int fileIndex;

  /** Adds the latest write again, as a target does after a failed sync. */
  private Runnable repetition = () -> {};

  RandomFileScript(long seed) {
    random = new Random(seed);
    for (fileIndex = 0; fileIndex < HANDLES.size(); fileIndex++) {
      String name = getHandle();
      if (fileIndex < HANDLES.size() - 1) {
        addChange("create " + name, file -> file.names.add(name));
      } else {
        addChange("create-unnamed " + name, file -> {});
      }
    }
    fileIndex = random.nextInt(HANDLES.size());
    for (int count = 3 + random.nextInt(30); count > 0; count--) {
      fileIndex = random.nextInt(5) == 0 ? random.nextInt(HANDLES.size()) : fileIndex;
      drawOperation(files.get(fileIndex));
    }
    fileIndex = HANDLES.size() - 1;
    drawName(files.get(fileIndex));
    if (random.nextBoolean()) {
      addOperation("fsync .", -1, file -> {}, FileOracle::syncName);
    }
  }

  private static List<FileOracle> createOracles() {
    return HANDLES.stream().map(handle -> new FileOracle()).toList();
  }

  String getText() {
    return operations.stream().map(Operation::text).collect(Collectors.joining("; "));
  }

  /** Returns the oracles after a run in which the operations of {@code hasFailed} got EIO. */
  List<FileOracle> predictFiles(Predicate<String> hasFailed) {
    List<FileOracle> oracles = createOracles();
    for (Operation operation : operations) {
      int index = operation.fileIndex;
      for (FileOracle file : index < 0 ? oracles : List.of(oracles.get(index))) {
        operation.change.accept(file);
        if (hasFailed.test(operation.text)) {
          file.failSync();
        } else {
          operation.sync.accept(file);
        }
      }
    }
    return oracles;
  }

  private String getHandle() {
    return HANDLES.get(fileIndex);
  }

  private int drawOffset(int limit) {
    int offset = random.nextInt(limit);
    return offset & -List.of(1, 1, 512, PAGE_SIZE).get(random.nextInt(4));
  }

  private void drawOperation(FileOracle current) {
    String handle = getHandle();
    char value = (char) ('c' + random.nextInt(24));
    int start = drawOffset(MAX_OFFSET);
    int length = 1 + random.nextInt(random.nextBoolean() ? 100 : 2 * PAGE_SIZE);
    String arguments = "%s %s %s %s".formatted(handle, value, length, start);
    Consumer<FileOracle> write = file -> file.writeBytes(start, start + length, value);
    switch (random.nextInt(20)) {
      case 0, 1, 2 -> addWrite("write-flag " + arguments, write);
      case 3 -> {
        if (current.size < MAX_OFFSET) {
          addChange(
              "append-flag " + arguments,
              file -> file.writeBytes(file.size, file.size + length, value));
        }
      }
      case 4 ->
          addOperation(
              "write-sync " + arguments,
              fileIndex,
              write,
              file -> file.syncRange(start, start + length));
      case 5 -> addChange("truncate " + handle + " " + start, file -> file.setSize(start));
      case 6 ->
          addChange(
              "fallocate %s 0 %s %s".formatted(handle, length, start),
              file -> file.setSize(Math.max(file.size, start + length)));
      case 7 ->
          addChange(
              "fallocate %s 3 %s %s".formatted(handle, length, start),
              file ->
                  file.writeBytes(
                      Math.min(start, file.size), Math.min(start + length, file.size), '\0'));
      case 8, 9, 10, 11 -> drawMappedWrite(current, value, length);
      case 12 ->
          addSync(
              "fsync " + handle,
              file -> {
                file.syncData();
                file.syncName();
              });
      case 13 -> addSync("fdatasync " + handle, FileOracle::syncData);
      case 14 -> addMappingSync(start & -PAGE_SIZE, (start & -PAGE_SIZE) + length);
      case 15 -> drawName(current);
      case 16 ->
          addChange("fchmod %s %s".formatted(handle, random.nextBoolean() ? 600 : 640), file -> {});
      case 17 -> addChange("print-status " + handle, file -> {});
      case 18 -> {
        if (random.nextBoolean()) {
          addOperation("fsync .", -1, file -> {}, FileOracle::syncName);
        } else {
          addOperation(
              "syncfs .",
              -1,
              file -> {},
              file -> {
                file.syncData();
                file.syncName();
              });
        }
      }
      default -> repetition.run();
    }
  }

  private void drawName(FileOracle current) {
    String name = getHandle() + operations.size();
    addChange(
        current.names.isEmpty()
            ? "link-descriptor " + getHandle() + " " + name
            : "rename " + current.names.get(current.names.size() - 1) + " " + name,
        file -> file.names.add(name));
  }

  private void drawMappedWrite(FileOracle current, char value, int maxLength) {
    if (current.size == 0) {
      return;
    }
    int start = drawOffset(current.size);
    int end = Math.min(start + maxLength, current.size);
    int index = fileIndex;
    Runnable store =
        () -> {
          fileIndex = index;
          if (end <= current.size) {
            addMapping();
            addChange(
                "store %s %s %s %s".formatted(getHandle(), value, end - start, start),
                file -> file.writeBytes(start, end, value));
            if (random.nextInt(4) > 0) {
              addMappingSync(start & -PAGE_SIZE, end);
            }
          }
        };
    repetition = store;
    store.run();
    if (random.nextBoolean()) {
      store.run();
    }
  }

  private void addMapping() {
    if (mappedIndex != fileIndex) {
      mappedIndex = fileIndex;
      addChange("map " + getHandle() + " " + FileOracle.MAX_SIZE, file -> {});
    }
  }

  private void addMappingSync(int start, int end) {
    addMapping();
    addSync(
        "msync %s %s %s".formatted(getHandle(), end - start, start),
        file -> file.syncRange(start, end));
  }

  private void addWrite(String text, Consumer<FileOracle> change) {
    int index = fileIndex;
    repetition = () -> addOperation(text, index, change, file -> {});
    repetition.run();
  }

  private void addChange(String text, Consumer<FileOracle> change) {
    addOperation(text, fileIndex, change, file -> {});
  }

  private void addSync(String text, Consumer<FileOracle> sync) {
    addOperation(text, fileIndex, file -> {}, sync);
  }

  /** operations.c ignores the number that makes the text unique. */
  private void addOperation(
      String text, int index, Consumer<FileOracle> change, Consumer<FileOracle> sync) {
    operations.add(new Operation(text + " #" + operations.size(), index, change, sync));
    if (index >= 0) {
      change.accept(files.get(index));
    }
  }
}
