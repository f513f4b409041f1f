package isofarm.sandbox.disk;

import static isofarm.sandbox.disk.HostFile.SECTOR_SIZE;

import isofarm.sandbox.disk.LossPattern.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Makes the changes durable that {@code pattern} keeps, by the same rules as a sync, and undoes the
 * others.
 *
 * @param effects receives a sentence for each change that is lost or torn, oldest first
 */
record PowerLoss(LossPattern pattern, Consumer<String> effects) {
  void applyLoss(ChangeLog log, InodeTable inodes) throws IOException {
    List<Change> changes = log.listChanges();
    long cutSequence = commitKeptEntries(log, changes);
    Map<Inode, Integer> writeCounts = new LinkedHashMap<>();
    for (Change change : changes) {
      if (change instanceof ContentChange write && !write.isJournaled()) {
        writeCounts.merge(write.inode, 1, Integer::sum);
      }
    }
    Map<Inode, Integer> remainingCounts = new LinkedHashMap<>(writeCounts);
    for (int index = 0; index < changes.size(); index++) {
      if (changes.get(index) instanceof ContentChange write && !write.isJournaled()) {
        int position = remainingCounts.merge(write.inode, -1, Integer::sum);
        Outcome outcome =
            pattern.selectsChange(changes.size() - index)
                ? pattern.chooseOutcome(
                    write.name, position, writeCounts.getOrDefault(write.inode, 1))
                : Outcome.KEPT;
        if (!write.isDiscarded
            && log.findRequiredSequence(write.inode, write.start, write.end, write.getSequence())
                < cutSequence) {
          persistWrite(log, write, outcome, position);
        }
      }
    }
    undoChanges(log, inodes);
  }

  /** Returns the sequence number of the first entry of the journal that is dropped. */
  private long commitKeptEntries(ChangeLog log, List<Change> changes) throws IOException {
    int remainingCount = (int) changes.stream().filter(Change::isJournaled).count();
    int droppedCount = pattern.chooseDroppedEntryCount(remainingCount);
    long keptSequence = 0;
    long cutSequence = Long.MAX_VALUE;
    for (int index = 0; index < changes.size() && cutSequence == Long.MAX_VALUE; index++) {
      Change change = changes.get(index);
      if (!change.isJournaled()) {
        continue;
      }
      if (remainingCount-- <= droppedCount && pattern.selectsChange(changes.size() - index)) {
        cutSequence = change.getSequence();
      } else {
        keptSequence = change.getSequence();
      }
    }
    log.commitJournal(keptSequence);
    return cutSequence;
  }

  private void persistWrite(ChangeLog log, ContentChange write, Outcome outcome, int position)
      throws IOException {
    if (outcome == Outcome.KEPT) {
      log.persistChange(write);
    } else if (outcome == Outcome.ZEROED) {
      log.persistAllocation(write.inode, write.start, write.end, write.getSequence());
    } else if (outcome != Outcome.DROPPED) {
      List<Long> offsets = List.copyOf(write.oldSectors.keySet());
      int runStart = 0;
      for (int index = 0; index <= offsets.size(); index++) {
        if (index == offsets.size()
            || !pattern.keepsSector(outcome, position, index, offsets.size())) {
          if (index > runStart) {
            log.persistRange(
                write.inode,
                offsets.get(runStart),
                offsets.get(index - 1) + SECTOR_SIZE,
                write.getSequence());
          }
          runStart = index + 1;
        }
      }
    }
  }

  private void undoChanges(ChangeLog log, InodeTable inodes) throws IOException {
    List<Change> changes = new ArrayList<>(log.listChanges());
    changes.forEach(change -> effects.accept(change.describeLoss()));
    Collections.reverse(changes);
    // In this order, each change is undone under the permissions that allowed it.
    for (Change change : changes) {
      if (change instanceof NameChange name) {
        name.undoChange();
      } else if (change instanceof AttributeChange attributes) {
        Path path = inodes.findPath(attributes.inode());
        if (path != null) {
          attributes.oldAttributes().restoreAttributes(path);
        }
      } else if (change instanceof ContentChange content) {
        Path path = inodes.findPath(content.inode);
        if (path != null) {
          try (HostFile file = new HostFile(path)) {
            content.undoChange(file);
          }
        }
      }
    }
    log.clearChanges();
  }
}
