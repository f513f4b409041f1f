package isofarm.base;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Reports a failure to read a file as one message with the file, the line and the cause. */
public final class InputFiles {
  /** Reads a file. The message of its {@link InvalidInputException} omits the file name. */
  @FunctionalInterface
  public interface Reader<T> {
    T readContent() throws IOException;
  }

  private InputFiles() {}

  public static <T> T readFile(Path file, Reader<T> reader) {
    try {
      return reader.readContent();
    } catch (IOException | InvalidInputException e) {
      String cause = describeFailure(e);
      throw new InvalidInputException(
          cause.startsWith(file + ": ") ? cause : file + ": " + cause, e);
    }
  }

  public static byte[] readBytes(Path file) {
    return readFile(file, () -> Files.readAllBytes(file));
  }

  /** Returns the cause of {@code failure}, with its line if it has one. */
  public static String describeFailure(Exception failure) {
    if (failure instanceof NoSuchFileException) {
      return "no such file";
    } else if (failure instanceof AccessDeniedException) {
      return "permission denied";
    } else if (failure instanceof CharacterCodingException) {
      return "not UTF-8 text";
    } else if (failure instanceof JsonProcessingException json) {
      JsonLocation location = json.getLocation();
      boolean hasLine = location != null && location.getLineNr() > 0;
      return (hasLine ? "line " + location.getLineNr() + ": " : "") + json.getOriginalMessage();
    }
    return failure.getMessage() == null ? "unexpected end of input" : failure.getMessage();
  }
}
