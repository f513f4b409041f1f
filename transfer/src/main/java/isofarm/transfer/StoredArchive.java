package isofarm.transfer;

import java.nio.file.Path;

/** An archive on this machine. Its file may have been damaged or deleted since its download. */
public record StoredArchive(Path file, ChunkIndex index) {}
