package isofarm.api;

import isofarm.base.InconclusiveException;

/** No leader answered within the retry timeout. The request may nevertheless take effect. */
public final class CoordinatorUnavailableException extends InconclusiveException {
  private static final long serialVersionUID = 1;

  public CoordinatorUnavailableException(String message) {
    super(message);
  }
}
