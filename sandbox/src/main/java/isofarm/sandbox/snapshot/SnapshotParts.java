package isofarm.sandbox.snapshot;

import isofarm.sandbox.guest.Machine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the images of all processes of one snapshot share. */
final class SnapshotParts {
  final Machine machine;
  final PageStore store;
  final FileTreeImage files;

  /** The parts of unnamed shared objects that one process has saved for all. */
  final Set<List<Object>> savedRanges = new HashSet<>();

  private final Map<Long, List<DescriptorImage>> descriptorsByInode = new HashMap<>();
  private final String device;

  SnapshotParts(Machine machine, PageStore store, FileTreeImage files) {
    this.machine = machine;
    this.store = store;
    this.files = files;
    device = formatDevice(files.device);
  }

  void addDescriptor(DescriptorImage descriptor) {
    descriptorsByInode
        .computeIfAbsent(descriptor.status.inode(), unused -> new ArrayList<>())
        .add(descriptor);
  }

  List<DescriptorImage> listDescriptors(long inode) {
    return descriptorsByInode.getOrDefault(inode, List.of());
  }

  /**
   * Returns the prefix of {@link ProcFiles.Mapping#fileId} for the files of the instance's tmpfs.
   */
  String formatDevice() {
    return device;
  }

  static String formatDevice(long device) {
    return "%02x:%02x "
        .formatted(device >> 8 & 0xfff, (device & 0xff) | (device >> 12 & 0xffffff00L));
  }
}
