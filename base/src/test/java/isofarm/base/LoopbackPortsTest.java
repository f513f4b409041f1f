package isofarm.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LoopbackPortsTest {
  /** Linux prefers about 7,000 ports, so 300 unchecked draws hit 300 reservations 13 times. */
  private static final int PORT_COUNT = 300;

  @Test
  void portOfAStartingTargetIsNotReturned() throws IOException {
    Map<Integer, PortReservation> reservationsByPort = new HashMap<>();
    try {
      for (int index = 0; index < PORT_COUNT; index++) {
        PortReservation reservation = PortReservation.reservePort();
        reservationsByPort.put(reservation.port(), reservation);
      }

      for (int index = 0; index < PORT_COUNT; index++) {
        assertThat(reservationsByPort.get(LoopbackPorts.reservePort())).isNull();
      }
    } finally {
      for (PortReservation reservation : reservationsByPort.values()) {
        reservation.close();
      }
    }
  }
}
