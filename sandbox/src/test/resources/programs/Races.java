import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;

/**
 * One thread adds 1 to a counter after 10 ms and another after 40 ms. The program prints 2, unless
 * the first is suspended between its load and its store.
 */
public class Races extends Thread {
  static class Counter {
    int value;
    volatile int volatileValue;

    synchronized int load() {
      return value;
    }

    synchronized void store(int next) {
      value = next;
    }
  }

  static final Counter COUNTER = new Counter();
  static final AtomicInteger ATOMIC = new AtomicInteger();
  static final ReentrantLock LOCK = new ReentrantLock();

  final String name;
  final int delay;

  Races(String name, int delay) {
    this.name = name;
    this.delay = delay;
  }

  void increment() {
    switch (name) {
      case "method" -> COUNTER.store(COUNTER.load() + 1);
      case "atomic" -> ATOMIC.set(ATOMIC.get() + 1);
      case "volatile" -> COUNTER.volatileValue++;
      case "plain" -> COUNTER.value++;
      case "monitor" -> {
        int value = COUNTER.value;
        synchronized (COUNTER) {
          COUNTER.value = value + 1;
        }
      }
      default -> {
        int value = COUNTER.value;
        LOCK.lock();
        COUNTER.value = value + 1;
        LOCK.unlock();
      }
    }
  }

  @Override
  public void run() {
    try {
      Thread.sleep(delay);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
    increment();
  }

  public static void main(String[] arguments) throws Exception {
    Thread first = new Races(arguments[0], 10);
    Thread second = new Races(arguments[0], 40);
    first.start();
    second.start();
    first.join();
    second.join();
    System.out.println(COUNTER.value + COUNTER.volatileValue + ATOMIC.get());
  }
}
