package isofarm.history.format;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import isofarm.config.InvalidInputException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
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
      throw new InvalidInputException(file + ": " + describeFailure(e), e);
    }
  }

  static String describeFailure(Exception failure) {
    if (failure instanceof NoSuchFileException) {
      return "no such file";
    } else if (failure instanceof AccessDeniedException) {
      return "permission denied";
    } else if (failure instanceof JsonProcessingException json) {
      JsonLocation location = json.getLocation();
      boolean hasLine = location != null && location.getLineNr() > 0;
      return (hasLine ? "line " + location.getLineNr() + ": " : "") + json.getOriginalMessage();
    }
    return failure.getMessage() == null ? "unexpected end of input" : failure.getMessage();
  }
}
