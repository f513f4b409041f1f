package isofarm.coordinator.command;

import static java.util.Objects.requireNonNull;

import isofarm.api.ApiError;
import isofarm.api.ApiException;
import org.jspecify.annotations.Nullable;

/** The stored form of a command's result: a value or an error. */
public record CommandResult<T>(@Nullable T value, @Nullable ApiError error) {
  /** Returns the value, or throws the error as an {@link ApiException}. */
  public T getOrThrow() {
    if (error != null) {
      throw new ApiException(error.code(), error.message());
    }
    return requireNonNull(value);
  }
}
