/* A target that keeps nothing, and whose GET has a window between two atomic instructions, and a
 * plain store.
 * Arguments: the port, and a behavior that is compared with the strings below. */
#include <arpa/inet.h>
#include <assert.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

extern const unsigned char __executable_start[], etext[];
static const char *behavior;
static volatile int reader_count, read_count, epoch, is_stopping;

static int has_behavior(const char *name) { return !strcmp(behavior, name); }

static long get_millis(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

static void enter_window(void) {
  __sync_fetch_and_add(&reader_count, 1);
  access("/", F_OK);
  __sync_fetch_and_sub(&reader_count, 1);
}

static void count_read(void) { read_count = read_count + 1; }

static const char *read_key(long begin_millis) {
  long start_millis = get_millis();
  int start_epoch = epoch;
  if (has_behavior("client-race") && reader_count) abort();
  if (has_behavior("client-race-error") && reader_count) return "-ERR timeout";
  if (has_behavior("wait-timeout") && reader_count && !usleep(20000) && reader_count) return "-ERR failed";
  enter_window();
  count_read();
  if (has_behavior("late-watchdog")) assert(get_millis() - start_millis < 500);
  if (has_behavior("orderly-watchdog") && is_stopping) exit(1);
  if (has_behavior("epoch-race")) assert(epoch - start_epoch < 3);
  if (has_behavior("epoch-race-exit") && epoch - start_epoch >= 3) exit(1);
  if (has_behavior("epoch-race-error") && epoch - start_epoch >= 3) return "-ERR expired";
  if (has_behavior("deadline-error") && get_millis() - start_millis > 500) return "-ERR corrupt";
  if (has_behavior("lifetime-error") && get_millis() - begin_millis > 1000) return "-ERR failed";
  while (has_behavior("lifetime-hang") && get_millis() - begin_millis > 1000) pause();
  return "$-1";
}

static unsigned long sum_code(void) {
  unsigned long sum = 0;
  for (const volatile unsigned char *byte = __executable_start; byte < etext; byte++) sum += *byte;
  return sum;
}

static void *run_timers(void *unused) {
  unsigned long code_sum = sum_code();
  for (int tick = 1, busy_tick_count = 0;; tick++) {
    usleep(50000);
    busy_tick_count = reader_count ? busy_tick_count + 1 : 0;
    if (has_behavior("watchdog") && busy_tick_count == 10) abort();
    if (has_behavior("slow-watchdog") && busy_tick_count == 10) sleep(1), abort();
    is_stopping |= busy_tick_count == 10;
    if (has_behavior("delayed-abort") && is_stopping && tick == 200) abort();
    epoch += tick % 5 == 0;
    if (has_behavior("timer-race") && tick % 14 == 0 && reader_count) abort();
    if (has_behavior("checksum") && sum_code() != code_sum) abort();
  }
}

static void *serve_client(void *client) {
  FILE *input = fdopen((long)client, "r");
  char words[4][256];
  long begin_millis = 0;
  for (int count; fscanf(input, " *%d", &count) == 1;) {
    for (int index = 0; index < count; index++) fscanf(input, " $%*d %255s", words[index]);
    const char *reply = "+OK";
    if (!strcmp(words[0], "PING")) reply = "+PONG";
    if (!strcmp(words[0], "BUILD")) reply = "$1\r\n1";
    if (!strcmp(words[0], "FEATURES")) reply = "*0";
    if (!strcmp(words[0], "BEGIN")) begin_millis = get_millis();
    if (!strcmp(words[0], "GET")) reply = read_key(begin_millis);
    dprintf((long)client, "%s\r\n", reply);
  }
  return NULL;
}

int main(int count, char **arguments) {
  pthread_t thread;
  behavior = arguments[2];
  pthread_create(&thread, NULL, run_timers, NULL);
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  struct sockaddr_in address = {AF_INET, htons(atoi(arguments[1])), {htonl(INADDR_LOOPBACK)}};
  if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 64)) return 1;
  for (;;) pthread_create(&thread, NULL, serve_client, (void *)(long)accept(listener, NULL, NULL));
}
